//! The one way out for every try of a chain, and for every child.
//!
//! Work may wait for losers' undos, for permits and for its turn, and anything can happen during each wait. So all that
//! must hold is checked in the very poll that sends it.

use super::{
    ChildStep, Failure, Flow, Purpose,
    chain::Leg,
    child_twins::{ANY_KEY, ChildInput},
    compensation::Round,
    debts::Undos,
    flow::Exchange,
    losers::Unheard,
    route::Target,
};

/// What the gate must know of one try of a chain.
#[derive(Clone, Copy)]
pub(super) struct Try {
    /// The round in which the chain was built.
    pub built: Round,
    /// Whether it goes on after a refusal, and so relies on steps that any compensation may have undone.
    pub is_resumed: bool,
}

impl Flow {
    /// Sends a try that has been admitted in this poll, and gives its position.
    pub(super) async fn send_try(&self, leg: Leg, this_try: Try, unheard: &Unheard<'_>) -> Result<u32, Failure> {
        let mut has_waited = false;
        loop {
            while self.is_leg_behind_losers(&leg) {
                self.wait_for_each(|exchange| exchange.cancelled_twin_of(&leg)).await;
                self.wait_for_undos_of_losers(Some(&leg.route)).await;
                has_waited = true;
            }
            let asked = self.round();
            let permits = self.take_permits(&leg).await?;
            has_waited |= !permits.is_empty();
            if !permits.is_empty() {
                self.exchange().usage.overhead.add_turn(leg.route.hops.len());
            }
            if has_waited {
                self.begin_wait().await;
                self.admit_chain(leg.route.hops.len(), 0, 0).await?;
                self.check_cancelled()?;
                // No undo waits for a chain that has left the queue and is not under way.
                let is_late = this_try.built < self.exchange().rounds.latest_with_undos
                    || (this_try.is_resumed && this_try.built != self.round());
                if self.is_overtaken_by_named_undos(asked) || (is_late && self.follows_v23()) {
                    let awaited = if permits.is_empty() { "an undo" } else { "a permit" };
                    let reason = format!("it was waiting for {awaited} when `compensate` went ahead");
                    return Err(Failure::not_sent(&reason));
                }
            }
            if !self.is_leg_behind_losers(&leg) {
                let position = self.send_leg(leg, unheard)?;
                self.keep_permits_for(position, permits);
                return Ok(position);
            }
            // The undo may need these very permits.
            drop(permits);
        }
    }

    /// If not, the leg's first try needs only [`send_leg`](Self::send_leg).
    pub(super) fn may_have_to_wait(&self, leg: &Leg) -> bool {
        self.may_need_permits(leg) || self.is_leg_behind_losers(leg)
    }

    pub(super) fn send_first_try<'a>(
        &'a self,
        leg: Leg,
        built: Round,
        unheard: &'a Unheard<'a>,
    ) -> impl Future<Output = Result<u32, Failure>> {
        Box::pin(self.send_try(leg, Try { built, is_resumed: false }, unheard))
    }

    /// What comes first for a child, and in a worker for a signal to another run.
    pub(super) async fn prepare_to_ask(&self, built: Round) -> Result<(), Failure> {
        self.begin_wait().await;
        self.check_cancelled()?;
        self.refuse_if(self.overtaking(built))
    }

    /// Waits until a child that was prepared in this poll may be sent, which must follow in the same poll. Says whether it
    /// goes ahead of a loser's undo.
    pub(super) async fn clear_child(
        &self,
        built: Round,
        child: &ChildInput,
        purpose: Purpose,
    ) -> Result<bool, Failure> {
        loop {
            let mark = (!self.exchange().rare.cancelled_children.is_empty()).then(|| child.own_mark());
            let twin = |exchange: &mut Exchange| exchange.rare.cancelled_children.find(mark?);
            let (has_twin, has_losers) = (twin(&mut self.exchange()).is_some(), || self.is_behind_losers(None));
            // A child's steps may have any key. But a spawn is how a run calls for help with a step that is stuck.
            let waits_for_losers = has_losers()
                && (purpose != Purpose::Start
                    || child.may_have_any_key()
                    || self.exchange().debts.has_loser_among(&child.marks()));
            if !((has_twin || waits_for_losers) && self.follows_v23() && self.undoes_losers()) {
                return self.check_cancelled_ahead().map(|()| has_losers());
            }
            self.wait_for_each(twin).await;
            if waits_for_losers {
                self.wait_for_undos_of_losers(None).await;
            }
            self.prepare_to_ask(built).await?;
        }
    }

    /// Fails if the journal has a cancellation that came before this point, though the code has yet to meet it.
    fn check_cancelled_ahead(&self) -> Result<(), Failure> {
        self.cancel_if(|exchange| exchange.cancelled_at.is_some_and(|position| position <= exchange.next_position))
    }

    /// Whether a losing chain's undo is still to come for any of its keys, or a cancelled child's may be.
    fn is_leg_behind_losers(&self, leg: &Leg) -> bool {
        let has_twin = self.exchange().cancelled_twin_of(leg).is_some();
        (has_twin || self.is_behind_losers(Some(&leg.route))) && self.follows_v23() && self.undoes_losers()
    }

    pub(super) fn send_leg(
        &self,
        Leg { route, input, undos, input_of_undos }: Leg,
        unheard: &Unheard,
    ) -> Result<u32, Failure> {
        self.check_cancelled_ahead()?;
        let (steps, position) = (route.hops.len(), self.send(route, input));
        let mut exchange = self.exchange();
        exchange.enter_last_command(&undos, None);
        exchange.usage.chain_left(position, steps);
        if !undos.is_empty() {
            exchange.debts.expect(Undos { position, input: input_of_undos, undos });
        }
        unheard.add(position);
        Ok(position)
    }
}

impl Exchange {
    /// The position of a cancelled child that was told the key of one of the leg's steps that has an undo.
    fn cancelled_twin_of(&mut self, leg: &Leg) -> Option<u32> {
        if self.rare.cancelled_children.is_empty() {
            return None;
        }
        let named = leg.route.owners().into_iter().filter(|(_, key)| self.debts.rare.named_keys.contains(key));
        let owners = leg.undos.iter().map(|(_, undo)| undo.owner()).chain(named);
        owners.flat_map(|(_, key)| [key, ANY_KEY]).find_map(|key| self.rare.cancelled_children.find(key))
    }

    /// For a chain or a child that has just been sent.
    pub(super) fn enter_last_command(&mut self, undos: &[(usize, Target)], child: Option<&ChildStep>) {
        let undos = undos.iter().map(|(step, undo)| (*step as u32, undo.hop.handler));
        self.ledger.note_sent(self.commands.last().expect("one has just been sent"), undos, child);
        self.branch.forget_signals();
    }
}
