//! The settlement node: consensus, mempool, header certification and synchronization.
