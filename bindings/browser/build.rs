//! Exports the stack pointer, which `js/coroutines.js` needs.

fn main() {
    println!("cargo:rustc-link-arg=--export=__stack_pointer");
}
