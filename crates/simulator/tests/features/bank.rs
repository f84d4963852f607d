//! An outside that charges whatever it is asked to, and remembers it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use tidewater_protocol::{Effect, Failure, Idempotent, Outside, Unclear};

pub static CHARGE: Effect<u32, bool, ()> =
    Effect::new("bank", "charge", |_, _, is_paid| if is_paid { Ok(()) } else { Err(Failure::new("not paid")) });

/// What it has charged, by idempotency key or else by arrival.
#[derive(Clone, Default)]
pub struct Bank(Arc<Mutex<BTreeMap<String, u32>>>);

impl Bank {
    pub fn charges(&self) -> Vec<u32> {
        self.0.lock().unwrap().values().copied().collect()
    }
}

impl Outside<u32, bool> for Bank {
    async fn call(&self, amount: u32) -> Result<bool, Unclear> {
        let mut charges = self.0.lock().unwrap();
        let number = charges.len().to_string();
        charges.insert(number, amount);
        Ok(true)
    }

    async fn resolve(&self, amount: u32) -> Result<bool, Unclear> {
        Ok(self.charges().contains(&amount))
    }
}

impl Idempotent<u32, bool> for Bank {
    async fn call(&self, key: String, amount: u32) -> Result<bool, Unclear> {
        self.0.lock().unwrap().entry(key).or_insert(amount);
        Ok(true)
    }
}
