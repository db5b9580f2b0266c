mod codec;
mod faults;
mod fixture;
mod gateway;
mod orders;
mod quotes;
mod session;
mod wire;
