//! The tokens that an operator has made for clients. They are in the layout, so every node has them and a backup keeps them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Layout;
use crate::WallTime;

/// What is stored of one token.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientToken {
    /// The operator's name for its holder.
    pub client: String,
    /// Of its text, which is stored nowhere.
    pub digest: String,
    /// The workflows and queries that it is limited to, as `service/name`. Empty for no limit.
    pub workflows: BTreeSet<String>,
    /// By each node's wall clock.
    pub expires: Option<WallTime>,
}

impl ClientToken {
    /// The id of the token that derives from the secret. It is stored only once it has been revoked.
    pub const SHARED: u32 = 0;

    /// An expiry that depends on no node's clock.
    pub const REVOKED: WallTime = 0;

    /// Whether it is accepted at this time.
    pub fn is_valid_at(&self, now: WallTime) -> bool {
        self.expires.is_none_or(|expires| now < expires)
    }
}

impl Layout {
    /// The next version, whose number is the token's id.
    pub fn with_token(&self, token: ClientToken) -> Layout {
        let mut next = self.next_version();
        next.client_tokens.insert(next.version, token);
        next.without_revoked_tokens()
    }

    /// The next version, in which these tokens expire by then at the latest. They stay stored until the tokens next change,
    /// so that a repeated revocation can be told from one with a mistyped name.
    pub fn with_tokens_expiring(&self, ids: &[u32], expires: WallTime) -> Layout {
        let mut next = self.next_version().without_revoked_tokens();
        for &id in ids {
            let mut token = self.client_tokens.get(&id).cloned().unwrap_or_default();
            token.expires = Some(token.expires.unwrap_or(expires).min(expires));
            next.client_tokens.insert(id, token);
        }
        next
    }

    /// Whether the token with this id is dead by any clock. One that is newer than this version is not.
    pub fn has_revoked(&self, id: u32) -> bool {
        let is_forgotten = id != ClientToken::SHARED && id <= self.version;
        self.client_tokens.get(&id).map_or(is_forgotten, |token| !token.is_valid_at(ClientToken::REVOKED))
    }

    fn without_revoked_tokens(mut self) -> Layout {
        self.client_tokens.retain(|&id, token| id == ClientToken::SHARED || token.is_valid_at(ClientToken::REVOKED));
        self
    }
}
