//! Generates the server's side of the `.proto`, with a compiler that is a Rust library, so the build needs no `protoc`.

use std::error::Error;
use std::path::Path;
use std::{env, fs};

use protox::prost_reflect::prost_types::field_descriptor_proto::{Label, Type};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut compiler = protox::Compiler::new(["proto"])?;
    compiler.include_source_info(true).open_file("embedps/v1/embeddings.proto")?;
    fs::write(
        Path::new(&env::var("OUT_DIR")?).join("descriptors.bin"),
        compiler.encode_file_descriptor_set(),
    )?;

    // Packed floats are encoded just as their bytes would be. As bytes they are copied at once, and not one by one.
    let mut set = compiler.file_descriptor_set();
    let fields = set.file.iter_mut().flat_map(|file| &mut file.message_type).flat_map(|it| &mut it.field);
    for field in fields.filter(|field| (field.label(), field.r#type()) == (Label::Repeated, Type::Float)) {
        field.set_label(Label::Optional);
        field.set_type(Type::Bytes);
    }
    Ok(tonic_prost_build::configure().build_client(false).bytes(".").compile_fds(set)?)
}
