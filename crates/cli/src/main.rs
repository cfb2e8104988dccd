//! The `embedps` binary.

#[global_allocator]
static ALLOCATOR: embedps_cli::Allocator = embedps_cli::Allocator;

fn main() {
    let mut args = std::env::args_os();
    let name = args.next().unwrap_or_else(|| "embedps".into());
    let this = std::env::current_exe().map_or(name, Into::into);
    std::process::exit(embedps_cli::run(vec![this], args));
}
