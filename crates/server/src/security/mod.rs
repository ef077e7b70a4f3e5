//! Who is asking, and what it may do.

mod authorization;
mod principal;

pub(crate) use self::authorization::Access;
pub use self::principal::Principal;
