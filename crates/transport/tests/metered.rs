//! A program has one allocator, so these have a program of their own.

use std::alloc::System;
use std::hint::black_box;
use std::thread;

use baton_runtime::Meter;
use baton_transport::MeteredAllocator;

#[global_allocator]
static ALLOCATOR: MeteredAllocator<System> = MeteredAllocator(System);

#[test]
fn a_block_counts_for_its_meter_until_it_is_freed_whoever_resizes_or_frees_it() {
    let (meter, other) = (Meter::default(), Meter::default());
    let mut block = black_box(meter.run(|| vec![0_u8; 1001]));
    let _unmetered = black_box(vec![1_u8; 77]);
    assert_eq!(meter.bytes(), 1001);

    other.run(|| block.reserve_exact(1 << 20));
    assert_eq!((meter.bytes(), other.bytes()), (block.capacity(), 0));
    block.resize(block.capacity(), 0xff);
    block.truncate(3);
    block.shrink_to_fit();
    assert_eq!((meter.bytes(), &block[..]), (3, &[0; 3][..]));

    assert!(block.try_reserve_exact(1 << 62).is_err());
    assert_eq!(meter.bytes(), 3);
    thread::spawn(|| drop(block)).join().unwrap();
    assert_eq!(meter.bytes(), 0);
}

#[test]
fn a_block_keeps_its_alignment_and_may_outlive_its_meter() {
    #[repr(align(4096))]
    struct Page(u8);

    let page = black_box(Meter::default().run(|| Box::new(Page(7))));
    assert_eq!(((&raw const *page).addr() % 4096, page.0), (0, 7));
}
