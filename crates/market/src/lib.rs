//! Instruments, prices, accrued interest, orders, quotes and the auction rule.
