//! What must stay the same between releases: stored digests, and a device's reading of replies.

use lazypage_core::{
    ErrorKind, Result,
    script::{
        ColumnTag, Expectation, ParentExpectation, Parents, ReadToken, ResultExpectation, Script,
        Statement, TableExpectation, TimeZone, TokenQuery, Value,
    },
    wire::{Frame, FrameDecoder},
};

fn build_statement(parents: Parents) -> Statement {
    let result = ResultExpectation {
        columns: vec![ColumnTag([1, 2])],
        origins: vec![ColumnTag([3, 4])],
        digest: 5,
        sample: Some(Box::default()),
        ..Default::default()
    };
    let table = TableExpectation {
        table: "job".into(),
        digest: 6,
        row_digest: Some([7; 8]),
        ..Default::default()
    };
    Statement {
        parameters: vec![
            Value::Null,
            (-300).into(),
            0.5.into(),
            "a".into(),
            vec![200].into(),
            Value::NonUtf8Text(vec![255]),
        ],
        named_parameters: vec![("name".into(), 1.into())],
        bind: vec!["id".into()],
        optional: true,
        expect: Some(Expectation {
            result: Some(result),
            tables: vec![table],
            parents,
            error_code: Some(19),
            ..Default::default()
        }),
        rowid_count: Some(200),
        ..Statement::new("SELECT 1")
    }
}

fn build_queries() -> Vec<TokenQuery> {
    let parent = ParentExpectation {
        reference: ColumnTag([8, 9]),
        table: "site".into(),
        rows: Some(Default::default()),
        column_digests: vec![[10; 4]],
    };
    let token: ReadToken =
        include_str!("../../cli/tests/fixtures/0.2.0/read-token").parse().unwrap();
    let queries = [Parents::StoredBytes([11; 8]), Parents::Values(vec![parent])].map(|parents| {
        let mut query = token.queries[0].clone();
        query.statement = build_statement(parents);
        query.time_zone = TimeZone::Transitions(vec![(12, -13)]);
        query.settings.counters.last_insert_rowid = 14;
        query.settings.counters.changes = 15;
        query
    });
    [&token.queries[..], &queries].concat()
}

/// Release 0.3.0 computed the expected values.
#[test]
fn stored_digests_do_not_change() {
    let script = Script {
        statements: vec![build_statement(Parents::None)],
        parameters: vec![("other".into(), 2.into())],
        ..Script::default()
    };
    let mut digests = vec![script.compute_digest().to_string()];
    digests.extend(build_queries().iter().map(|query| query.compute_digest().to_string()));
    assert_eq!(
        digests,
        [
            "33a7bfd3-f0a6-8856-7b21-21925e2fa61f",
            "62229c31-7708-82a1-5955-27338d5bec46",
            "9f71cd6c-7ec6-35b5-4c07-8285bf5230b0",
            "78929ce5-aff9-1044-3cce-3b7a70c2b83c"
        ]
    );
}

fn decode_frame(value: &[u8]) -> Result<Frame> {
    let mut decoder = FrameDecoder::default();
    decoder.push_bytes(&[&(value.len() as u32 + 1).to_le_bytes()[..], &[0], value].concat());
    decoder.take_frame().map(Option::unwrap)
}

#[test]
fn device_reads_the_replies_of_a_later_release() {
    // Error { kind: 200, message: "a" }, and the optional field 100.
    let Ok(Frame::Error(error)) =
        decode_frame(b"\xa1\x01\xa3\x00\x18\xc8\x01\x61a\x38\x64\x81\xf5")
    else {
        panic!("expected an error frame");
    };
    assert_eq!((error.kind, &*error.message), (ErrorKind::Internal, "a"));
    // Done, with the optional field 100.
    assert_eq!(decode_frame(b"\xa1\x00\xa1\x38\x64\x01"), Ok(Frame::Done));
    // Done with the required field 100, and the frame 100.
    for value in [&b"\xa1\x00\xa1\x18\x64\x01"[..], b"\x18\x64"] {
        assert_eq!(decode_frame(value).unwrap_err().kind, ErrorKind::UnsupportedVersion);
    }
}
