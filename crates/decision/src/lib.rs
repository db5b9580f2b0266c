//! The decision committee node, which runs auctions and certifies their outcomes.
