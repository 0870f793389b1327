//! A program has one allocator, so this does not compile if a library that it uses has chosen one.

use std::alloc::System;

use {baton_protocol as _, baton_transport as _};

#[global_allocator]
static ALLOCATOR: System = System;

#[test]
fn a_program_may_choose_its_own_allocator() {}
