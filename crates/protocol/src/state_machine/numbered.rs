//! Things under rising numbers, most of which leave soon and in order.

use std::{collections::VecDeque, ops::Index};

use serde::{Deserialize, Serialize};

/// A queue with holes. A tree spent more time shifting its nodes than the state machine spent on the actions in them.
#[derive(Debug, Serialize, Deserialize)]
pub struct Numbered<T> {
    places: VecDeque<(u64, Option<T>)>,
    holes: usize,
}

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Numbered { places: VecDeque::new(), holes: 0 }
    }
}

impl<T> Numbered<T> {
    /// The number must be above all others.
    pub fn push(&mut self, number: u64, thing: T) {
        self.places.push_back((number, Some(thing)));
    }

    fn place_of(&self, number: u64) -> Option<usize> {
        // Numbers are consecutive, back to the last time that the holes were squeezed out.
        let from_back = self.places.back()?.0.checked_sub(number)?;
        let guess = (self.places.len() - 1).checked_sub(from_back as usize);
        let guess = guess.filter(|&place| self.places[place].0 == number);
        guess.or_else(|| self.places.binary_search_by_key(&number, |(number, _)| *number).ok())
    }

    pub fn get(&self, number: u64) -> Option<&T> {
        self.places[self.place_of(number)?].1.as_ref()
    }

    pub fn contains(&self, number: u64) -> bool {
        self.get(number).is_some()
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        let place = self.place_of(number)?;
        let thing = self.places[place].1.take()?;
        self.holes += 1;
        while self.places.pop_front_if(|(_, thing)| thing.is_none()).is_some() {
            self.holes -= 1;
        }
        if self.holes > 64 + self.len() {
            self.places.retain(|(_, thing)| thing.is_some());
            self.holes = 0;
        }
        Some(thing)
    }

    pub fn len(&self) -> usize {
        self.places.len() - self.holes
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> + Clone {
        self.places.iter().filter_map(|(number, thing)| Some((*number, thing.as_ref()?)))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.places.iter_mut().filter_map(|(_, thing)| thing.as_mut())
    }

    pub fn values(&self) -> impl Iterator<Item = &T> + Clone {
        self.iter().map(|(_, thing)| thing)
    }
}

impl<T> Index<u64> for Numbered<T> {
    type Output = T;

    fn index(&self, number: u64) -> &T {
        self.get(number).expect("the number is held")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_stays_is_still_found_and_does_not_keep_the_places_of_all_after_it() {
        let mut numbered = Numbered::default();
        for number in 0..10_000 {
            numbered.push(number, number * 2);
            if number >= 10 && (number - 10) % 5_000 != 3 {
                assert_eq!(numbered.remove(number - 10), Some((number - 10) * 2));
            }
        }
        assert_eq!((numbered.get(3), numbered.get(4), numbered.get(5_003)), (Some(&6), None, Some(&10_006)));
        assert_eq!((numbered.len(), numbered.iter().count(), numbered[9_999]), (12, 12, 19_998));
        assert!(numbered.places.len() < 100);
    }
}
