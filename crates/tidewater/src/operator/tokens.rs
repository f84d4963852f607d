//! The `tokens` commands.

use super::{Target, tables::table};
use crate::{
    Error,
    http::operator::tokens::{NewToken, REVOKE, Revocation, Revoked, TOKENS, TokenOrder, TokenReport},
};

#[derive(Clone, Debug, clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token. It cannot be shown again
    Create {
        /// A name for whoever gets it
        client: String,
        /// Limit it to these workflows and queries, each as SERVICE/NAME [default: all that are exposed]
        #[arg(long, value_delimiter = ',')]
        workflows: Option<Vec<String>>,
        #[command(flatten)]
        target: Target,
    },
    /// List the tokens that are valid
    List(Target),
    /// Revoke a client's tokens. The client `shared` has the one in cluster.json
    Revoke {
        client: String,
        /// Only this one of them
        #[arg(long)]
        id: Option<u32>,
        /// Accept them for so much longer, so that their holder can change to a new one
        #[arg(long, default_value_t = 0)]
        after_s: u32,
        #[command(flatten)]
        target: Target,
    },
}

impl TokenCommand {
    pub fn run(self) -> Result<(), Error> {
        match self {
            Self::Create { client, workflows, target } => {
                let workflows = workflows.map(|names| names.iter().map(|name| name.trim().into()).collect());
                let made: NewToken = target.remote()?.post_json(TOKENS, &TokenOrder { client, workflows })?;
                target.print(&made, |made| made.token.clone());
            }
            Self::List(target) => drop(target.show(TOKENS, |tokens: &Vec<_>| describe(tokens))?),
            Self::Revoke { client, id, after_s, target } => {
                let revoked: Revoked = target.remote()?.post_json(REVOKE, &Revocation { client, id, after_s })?;
                let when = if after_s == 0 { "is revoked".into() } else { format!("expires within {after_s} s") };
                let tokens = revoked.ids.iter().map(|id| format!("Token {id} {when}."));
                let silent = revoked
                    .silent
                    .iter()
                    .map(|node| format!("{node} did not answer, and hears of it when it is back."));
                target.print(&revoked, |_| Vec::from_iter(tokens.chain(silent)).join("\n"));
            }
        }
        Ok(())
    }
}

fn describe(tokens: &[TokenReport]) -> String {
    let row = |token: &TokenReport| {
        let workflows = token.workflows.clone().map_or("all".into(), |names| Vec::from_iter(names).join(" "));
        let expires = token.expires_in_s.map_or("never".into(), |seconds| format!("in {seconds} s"));
        [token.id.to_string(), token.client.clone(), expires, workflows]
    };
    table(["id", "client", "expires", "workflows"], tokens.iter().map(row))
}
