//! Small models of the protocol, checked in every state within their bounds. The tests are the checks.

#![cfg(test)]

mod copier;
mod demotion;
mod erasure;
mod heirs;
mod last_voter;
mod old_release;
mod own_log;
mod parking;
mod probation;
mod retention;
mod search;
mod sources;
mod split;
mod stop_tokens;
