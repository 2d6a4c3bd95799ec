//! Regenerates the C header, and fails if the committed one was outdated.

#[test]
fn header_matches_the_source() {
    let source = cbindgen::Builder::new().with_src("src/lib.rs");
    let config = cbindgen::Config::from_file("cbindgen.toml").unwrap();
    let bindings = source.with_config(config).generate().unwrap();
    let has_changed = bindings.write_to_file("include/piecelog.h");
    assert!(!has_changed, "include/piecelog.h was outdated and has been regenerated");
}
