//! A bare relay with a replicated log's bytes, hops, syncs and fan-out, and none of its logic.
//! Its latency on a set of machines is the reference for forklog's on the same machines.
//! "The relay" in `benchmarks/README.md` describes its use.

mod generator;
mod produce_queue;
mod report;
mod server;
mod wal;
mod wire;

use std::path::PathBuf;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Run one node
    Server(server::Options),
    /// Run producers and consumers, and print a report in JSON
    Generator(generator::Options),
    /// Print the percentiles of all generators' reports; fail if a record was not delivered
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Server(options) => server::run_server(options),
        Command::Generator(options) => generator::run_generator(options),
        Command::Merge { files } => report::merge_reports(&files),
    }
}
