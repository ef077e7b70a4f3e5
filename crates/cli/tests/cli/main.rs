//! Tests of the `forklog` binary, with real processes, sockets and disks.

mod authorization;
mod bench;
mod commands;
mod demo;
mod dev;
mod fork_model;
mod groups;
mod security;
mod server;
mod support;
mod verify;
