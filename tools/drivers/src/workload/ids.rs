//! Checkout ids: `RUN-PART-NUMBER-SALT`.

use tidewater::shard_number;

use super::Workload;

/// The `number`th checkout of one generator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckoutId {
    pub part: u32,
    pub number: usize,
}

impl Workload {
    /// The salt is the first that sends the charge to this part's own gateway, so that one clock times both ends.
    pub fn checkout_name(&self, id: CheckoutId) -> String {
        (0..)
            .map(|salt: u32| format!("{}-{}-{}-{salt}", self.recipe.run, id.part, id.number))
            .find(|name| shard_number(name, self.recipe.parts as usize) == id.part as usize)
            .expect("some salt fits")
    }

    /// `None` for another run's checkout.
    pub fn parse_checkout(&self, name: &str) -> Option<CheckoutId> {
        let mut fields = name.strip_prefix(&self.recipe.run)?.strip_prefix('-')?.split('-');
        Some(CheckoutId { part: fields.next()?.parse().ok()?, number: fields.next()?.parse().ok()? })
    }
}
