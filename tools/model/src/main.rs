//! Checks the model from the command line.

use std::process::ExitCode;
use std::time::Instant;

use clap::builder::PossibleValuesParser;
use clap::{Parser, ValueEnum};
use tarn_model::{Counterexample, Outcome, Promise, Rule, SCENARIOS, check};

/// Checks a model of Tarn's protocol exhaustively. Fails on a broken promise or a missed milestone.
#[derive(Parser)]
struct Args {
    /// The scenarios to check [default: the small ones]
    #[arg(value_parser = PossibleValuesParser::new(SCENARIOS.iter().map(|it| it.name)))]
    scenarios: Vec<String>,
    // Gains ten searches of far more states. It is off because they take about five hours of one
    // core, and 10 GB. Turn it on after changing the model's rules. See
    // `journal/protocol-model.md`.
    /// Check the large scenarios instead
    #[arg(long, conflicts_with = "scenarios")]
    large: bool,
    /// Remove a rule, and see what breaks
    #[arg(long, value_name = "RULE")]
    without: Option<Rule>,
    /// Check only this promise
    #[arg(long)]
    promise: Option<Promise>,
    /// How many threads search
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let chosen = SCENARIOS.iter().filter(|scenario| match args.scenarios.is_empty() {
        true => scenario.is_large == args.large,
        false => args.scenarios.iter().any(|name| name == scenario.name),
    });
    let promises = args.promise.as_ref().map_or(Promise::value_variants(), std::slice::from_ref);
    let mut status = ExitCode::SUCCESS;
    for scenario in chosen {
        let began = Instant::now();
        let Outcome { states, transitions, counterexample, missed } =
            check(scenario, args.without, promises, args.threads);
        let (name, seconds) = (scenario.name, began.elapsed().as_secs());
        println!("{name}: {states} states, {transitions} transitions, {seconds} s");
        if let Some(Counterexample { promise, steps }) = counterexample {
            println!("  {promise:?} is broken in {} steps:", steps.len());
            steps.iter().for_each(|step| println!("    {step}"));
            return ExitCode::FAILURE;
        } else if !missed.is_empty() {
            println!("  never reached: {missed:?}");
            status = ExitCode::FAILURE;
        }
    }
    status
}
