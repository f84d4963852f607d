//! Names a step whose code is in another program.

use std::marker::PhantomData;

use tidewater_protocol::HandlerId;

use crate::{Step, Value};

/// A handler or an effect that another program's workers serve, in any language. A workflow calls it like any other step.
///
/// A [`Workflow`](crate::Workflow) holds no code, so it can name another program's as it is.
pub struct Elsewhere<Input, Output> {
    id: HandlerId,
    service: &'static str,
    name: &'static str,
    types: PhantomData<fn(Input) -> Output>,
}

impl<Input: Value, Output: Value> Elsewhere<Input, Output> {
    /// Names the step. It is not added to an [`Application`](crate::Application).
    pub const fn new(service: &'static str, name: &'static str) -> Self {
        Elsewhere { id: HandlerId::of(service, name), service, name, types: PhantomData }
    }
}

impl<Input: Value, Output: Value> Step for Elsewhere<Input, Output> {
    type Input = Input;
    type Output = Output;

    fn address(&self) -> (&'static str, HandlerId) {
        (self.service, self.id)
    }

    fn name_in_service(&self) -> &'static str {
        self.name
    }
}

impl<Input: Value, Output: Value> crate::Keyed for Elsewhere<Input, Output> {}
