//! Help texts that derive from the definitions of the commands, and shell completions.

use clap::Command;
use clap_complete::Shell;

use crate::output::Output;

const EXAMPLE_PREFIX: &str = "  forklog ";

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  forklog completions bash > ~/.local/share/bash-completion/completions/forklog
  forklog completions zsh > ~/.zfunc/_forklog
  forklog completions fish > ~/.config/fish/completions/forklog.fish")]
pub struct CompletionArguments {
    shell: Shell,
}

pub fn print_completions(
    arguments: CompletionArguments,
    mut command: Command,
) -> anyhow::Result<()> {
    // The generator panics if a write fails.
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut command, "forklog", &mut script);
    Output::new(false).write_with(|writer| writer.write_all(&script))
}

fn list_examples(command: &Command) -> Vec<String> {
    let text = command.get_after_help().map(ToString::to_string).unwrap_or_default();
    text.lines().filter(|line| line.starts_with(EXAMPLE_PREFIX)).map(str::to_owned).collect()
}

/// Gives each command without examples the first example of each of its subcommands.
pub fn add_inherited_examples(command: Command) -> Command {
    let command = command.mut_subcommands(add_inherited_examples);
    if command.get_after_help().is_some() {
        return command;
    }
    let examples =
        command.get_subcommands().filter_map(|sub| list_examples(sub).into_iter().next());
    let text = format!("Examples:\n{}", Vec::from_iter(examples).join("\n"));
    command.after_help(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_examples(command: &Command) {
        let text = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        let has_example = text.split_once("Example").is_some_and(|(_, t)| t.contains("forklog"));
        assert!(has_example, "the help of `{}` has no example", command.get_name());
        for example in list_examples(command) {
            let words =
                shlex::Shlex::new(&example).take_while(|word| !word.starts_with(['<', '>', '|']));
            let result = crate::build_command().try_get_matches_from(words);
            result.unwrap_or_else(|error| panic!("{example}\n{error}"));
        }
        command.get_subcommands().filter(|sub| !sub.is_hide_set()).for_each(check_examples);
    }

    #[test]
    fn every_command_has_valid_examples() {
        check_examples(&crate::build_command());
    }
}
