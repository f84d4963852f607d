//! A worker's token: the services that it may serve, and a keyed hash of that list. No node stores a token.

const ALL_SERVICES: &str = "*";

/// Makes and checks tokens. It has no `Debug`, so that it cannot end up in a log.
pub struct WorkerKey([u8; 32]);

impl WorkerKey {
    /// From [`ClusterKey::secret`](crate::ClusterKey::secret).
    pub fn new(secret: &[u8; 32]) -> WorkerKey {
        WorkerKey(blake3::derive_key("tidewater worker token", secret))
    }

    /// The names must be those of services, which have no commas.
    pub fn token_for(&self, services: &[String]) -> String {
        let list = services.join(",");
        format!("{list}:{}", blake3::keyed_hash(&self.0, list.as_bytes()))
    }

    pub fn token_for_all(&self) -> String {
        self.token_for(&[ALL_SERVICES.into()])
    }

    /// `None` if the token is not this cluster's.
    pub(super) fn check(&self, token: &str) -> Option<Grant> {
        let (list, hash) = token.trim().rsplit_once(':')?;
        // Hashes are compared in constant time.
        (blake3::Hash::from_hex(hash).ok()? == blake3::keyed_hash(&self.0, list.as_bytes())).then(|| Grant(list.into()))
    }
}

pub(super) struct Grant(String);

impl Grant {
    pub fn covers(&self, service: &str) -> bool {
        self.0 == ALL_SERVICES || self.0.split(',').any(|it| it == service)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_token_covers_only_its_own_services_in_its_own_cluster() {
        let key = WorkerKey::new(&[1; 32]);
        let token = key.token_for(&["cart".into(), "fraud".into()]);
        let grant = key.check(&format!("{token}\r\n")).unwrap();
        assert_eq!(["cart", "fraud", "car", "*"].map(|it| grant.covers(it)), [true, true, false, false]);
        assert!(key.check(&key.token_for_all()).unwrap().covers("payment"));

        assert!(WorkerKey::new(&[2; 32]).check(&token).is_none());
        for edited in [token.replace("fraud", "payment"), token.replace("cart,fraud", "*"), "*:".into(), "".into()] {
            assert!(key.check(&edited).is_none(), "{edited}");
        }
    }
}
