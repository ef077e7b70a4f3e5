# Bounding request decoding

## Problem

`kafka-protocol` 0.19 reserves an array from its stated length, which it compares only with the bytes
that remain. A decoded element takes about 100 bytes, so a 1 MiB request can reserve about 100 MiB for
each level of nesting. An unknown tagged field of 2 bytes allocates a B-tree node.

## Options

None was timed.

1. **A small frame limit.** Produce requests are large, and they have arrays too.
2. **Walk each request with our own schema first.** This duplicates the schema of every API version.
3. **Patch or vendor the crate.** The fix is a few lines, but the fork is ours to maintain.
4. **Give the decoder an input that meters it.** The decoder is generic over its buffer, and calls
   `remaining()` only to check an array length that it has just read. The buffer remembers that
   length, charges it to a budget of 100,000 elements, and reports 0 when the budget is spent.

## Choice

Option 4. It covers every message type with no schema knowledge. It depends on the decoder's internals,
so `crates/kafka/tests/decode.rs` checks the exact limit and the allocated bytes, and the `request` fuzz
target checks that accepted requests decode as they do without the meter.

The bound is absolute (under 20 MB a request), not a small multiple of the frame size: a valid request of
3-byte elements needs the same expansion as a malformed one.

## Wrong guess

The first version returned the real remaining size while the budget lasted. But booleans and varints are
both read byte by byte, so a boolean of 0x80 before a length makes the meter misread it and charge too
little. Now `remaining()` returns exactly the amount charged, so a misread can only refuse a request.
