//! `orbital command dictionary`: the commands that `issue` takes by name.

use crate::commands::client_session::ClientSession;
use orbital_protocol::escape_text;

pub async fn print_dictionary(session: &ClientSession, pattern: &str) -> anyhow::Result<()> {
    let dictionaries = session.load_dictionaries(&[]).await;
    let head = session.client.get_session().get_head();
    let mut commands = dictionaries.get_current(&head.state.registry)?.list_commands();
    let total_count = commands.len();
    commands.retain(|command| command.name.to_lowercase().contains(&pattern.to_lowercase()));
    let digest = head.state.registry.extensions.dictionaries[0].digest;
    let mut lines = vec![format!("{} of {total_count} commands in dictionary {digest}", commands.len())];
    for command in &commands {
        lines.push(format!("{}  {}", command.name, command.description.as_deref().unwrap_or_default()));
        for argument in &command.arguments {
            let default = argument.default.as_ref().map_or(String::new(), |value| format!(" [default: {value}]"));
            lines.push(format!("    {}: {}{default}", argument.name, argument.values));
        }
        lines.extend(command.unsupported.iter().map(|reason| format!("    UNSUPPORTED: {reason}")));
    }
    let text = Vec::from_iter(lines.iter().map(|line| escape_text(line.trim_end()))).join("\n");
    session.print_result(&serde_json::json!({"digest": digest, "commands": commands}), text)
}
