//! Every decoder returns what was encoded, and fails without a panic on any other input.

use bytes::Bytes;
use lazypage_core::{
    CompressedPage, ErrorKind, PageContent, PageDelta, PageSet, PageSize, count_message_bytes,
    limits::{MAX_MESSAGE_BYTES, MAX_SCRIPT_BYTES},
    script::{ReadToken, Rows, Script, Statement, TokenQuery, Value},
    wire::{
        Envelope, FetchedPage, Frame, FrameDecoder, HeldPages, Operation, Prefetch, Request,
        RequestDictionary, VolumeRef, decode_envelope, encode_envelope, encode_frame,
        encode_frame_of_raw_pages,
    },
};
use proptest::{collection::vec, prelude::*, sample::Index};

const PAGE_BYTES: usize = 512;

/// Zero, compressible and incompressible pages.
fn generate_page() -> impl Strategy<Value = Vec<u8>> {
    prop_oneof![Just(vec![0; PAGE_BYTES]), vec(0..4u8, PAGE_BYTES), vec(any::<u8>(), PAGE_BYTES)]
}

/// Single pages and runs, up to the highest index.
fn generate_page_set() -> impl Strategy<Value = PageSet> {
    let start = prop_oneof![0..300u32, any::<u32>(), Just(u32::MAX)];
    vec((start, 0..5u32), 0..20).prop_map(|runs| {
        runs.into_iter().flat_map(|(start, length)| start..=start.saturating_add(length)).collect()
    })
}

fn generate_envelope() -> impl Strategy<Value = Envelope> {
    ("[a-z.]{0,300}", "[a-c ]{0,600}", generate_page_set()).prop_map(|(token, sql, pages)| {
        let prefetch = Prefetch {
            held: vec![HeldPages { lsn: 3, pages }],
            scripts: vec![Script { statements: vec![Statement::new(sql)], ..Script::default() }],
            ..Prefetch::default()
        };
        let volume = VolumeRef { name: "jobs".into(), id: None };
        let operation = Operation::Fetch { lsn: Some(7), prefetch };
        Envelope { token, request: Request::Volume { volume, operation } }
    })
}

fn generate_frame() -> impl Strategy<Value = Frame> {
    let convert_page = |page: Vec<u8>| FetchedPage {
        index: page[0].into(),
        version: page[1].into(),
        content: PageContent::Full(CompressedPage::compress(&page)),
    };
    prop_oneof![
        Just(Frame::Done),
        generate_page_set().prop_map(|changed| Frame::Revalidated { changed }),
        vec(generate_page().prop_map(convert_page), 0..4).prop_map(Frame::Pages),
    ]
}

fn build_raw_frame(page: Vec<u8>) -> Frame {
    let content = PageContent::Full(CompressedPage(page.into()));
    Frame::Pages(vec![FetchedPage { index: 0, version: 1, content }])
}

fn flip_bits(bytes: &[u8], position: Index, mask: u8) -> Vec<u8> {
    let mut mutated = bytes.to_vec();
    if !mutated.is_empty() {
        *position.get_mut(&mut mutated) ^= mask;
    }
    mutated
}

fn decode_frames(input: &[u8], chunk_bytes: usize) -> lazypage_core::Result<Vec<Frame>> {
    let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
    for chunk in input.chunks(chunk_bytes) {
        decoder.push_bytes(chunk);
        while let Some(frame) = decoder.take_frame()? {
            frames.push(frame);
        }
    }
    Ok(frames)
}

proptest! {
    #[test]
    fn page_set_round_trips(pages in generate_page_set(), position: Index, mask in 1..=255u8) {
        let encoded = pages.encode();
        prop_assert_eq!(PageSet::decode(&encoded)?, pages);
        let _ = PageSet::decode(&flip_bits(&encoded, position, mask));
    }

    #[test]
    fn page_round_trips(page in generate_page(), position: Index, mask in 1..=255u8) {
        let (compressed, page_size) = (CompressedPage::compress(&page), PageSize::new(512)?);
        prop_assert!(compressed.0.len() <= PAGE_BYTES);
        prop_assert_eq!(compressed.decompress(page_size)?, page);
        let mutated = CompressedPage(flip_bits(&compressed.0, position, mask).into());
        prop_assert!(mutated.decompress(page_size).ok().is_none_or(|it| it.len() == PAGE_BYTES));
    }

    #[test]
    fn delta_yields_its_page_or_fails(
        base in generate_page(),
        edit: (Index, u8),
        position: Index,
        mask in 1..=255u8,
    ) {
        let page = flip_bits(&base, edit.0, edit.1);
        let delta = PageDelta::encode(&base, &page).unwrap();
        prop_assert_eq!(&delta.apply(&base)?, &page);
        let is_exact = |result: lazypage_core::Result<Bytes>| result.ok().is_none_or(|it| it == page);
        prop_assert!(is_exact(delta.apply(&flip_bits(&base, position, mask))));
        let mutated = PageDelta { frame: flip_bits(&delta.frame, position, mask).into(), ..delta };
        prop_assert!(is_exact(mutated.apply(&base)));
    }

    #[test]
    fn envelope_round_trips(envelope in generate_envelope(), position: Index, mask in 1..=255u8) {
        let encoded = encode_envelope(&envelope)?;
        prop_assert_eq!(decode_envelope(&encoded)?, envelope);
        prop_assert!(decode_envelope(&encoded[..position.index(encoded.len())]).is_err());
        let _ = decode_envelope(&flip_bits(&encoded, position, mask));
    }

    #[test]
    fn frames_round_trip_in_chunks_of_any_size(
        frames in vec(generate_frame(), 1..5),
        chunk_bytes in 1..2000usize,
        position: Index,
        mask in 1..=255u8,
    ) {
        let encoded: Vec<u8> = frames.iter().flat_map(|it| encode_frame(it).unwrap()).collect();
        prop_assert_eq!(&decode_frames(&encoded, chunk_bytes)?, &frames);
        let truncated = decode_frames(&encoded[..position.index(encoded.len())], chunk_bytes)?;
        prop_assert!(truncated.len() < frames.len() && frames.starts_with(&truncated));
        let _ = decode_frames(&flip_bits(&encoded, position, mask), chunk_bytes);
    }

    #[test]
    fn shortened_request_round_trips_without_its_token(
        envelopes in [generate_envelope(), generate_envelope()],
        position: Index,
        mask in 1..=255u8,
    ) {
        let [first, later] = envelopes;
        let dictionary = RequestDictionary::new(&encode_envelope(&first)?)?;
        let shortened = dictionary.shorten_request(&encode_envelope(&later)?)?;
        let expanded = decode_envelope(&dictionary.expand_request(&shortened)?)?;
        prop_assert_eq!(expanded, Envelope { token: String::new(), ..later });
        let _ = dictionary.expand_request(&flip_bits(&shortened, position, mask));
        prop_assert!(dictionary.shorten_request(&encode_envelope(&first)?)?.len() < 200);
    }

    #[test]
    fn raw_pages_round_trip(
        record in vec(any::<u8>(), 1..40),
        record_count in 0..200u8,
        tail in generate_page(),
        position: Index,
        mask in 1..=255u8,
    ) {
        let records = (0..record_count).flat_map(|index| [&record[..], &[index]].concat());
        let frame = build_raw_frame(records.chain(tail).collect());
        let encoded = encode_frame_of_raw_pages(&frame)?;
        prop_assert_eq!(decode_frames(&encoded, 1000)?, [frame]);
        let _ = decode_frames(&flip_bits(&encoded, position, mask), 1000);
    }

    #[test]
    fn read_token_round_trips(sql: String, seed: u64, position: Index) {
        let query = TokenQuery { statement: Statement::new(sql), time_ms: 1, seed, ..Default::default() };
        let token = ReadToken { queries: vec![query] };
        let text = token.to_string();
        prop_assert_eq!(text.parse::<ReadToken>()?, token);
        prop_assert!(text[..position.index(text.len())].parse::<ReadToken>().is_err());
    }

    #[test]
    fn arbitrary_bytes_do_not_panic(bytes in vec(any::<u8>(), 0..64)) {
        let _ = PageSet::decode(&bytes);
        let _ = CompressedPage(bytes.clone().into()).decompress(PageSize::default());
        let _ = decode_envelope(&bytes);
        let _ = decode_frames(&bytes, 7);
        let _ = RequestDictionary::new(&bytes);
        // A valid zstd frame under the filter's tag, so that the strides are arbitrary.
        let filtered = zstd::bulk::compress(&bytes.repeat(9), 1)?;
        let _ = decode_envelope(&[&[0, 2], &filtered[..]].concat());
    }
}

#[test]
fn page_of_ascending_keys_is_smaller_in_a_frame_of_raw_pages() {
    let page: Vec<u8> = (0..1024u32).flat_map(|index| (70_000 + 5 * index).to_be_bytes()).collect();
    let single_bytes = CompressedPage::compress(&page).0.len();
    assert!(encode_frame_of_raw_pages(&build_raw_frame(page)).unwrap().len() < single_bytes / 4);
}

#[test]
fn frame_above_the_size_limit_is_refused_from_its_length_prefix() {
    let prefix = (MAX_MESSAGE_BYTES as u32 + 1).to_le_bytes();
    assert_eq!(decode_frames(&prefix, 4).unwrap_err().kind, ErrorKind::LimitExceeded);
}

#[test]
fn request_length_does_not_depend_on_text_that_equals_the_token() {
    let [secret, other] = [1u64, 2].map(|seed| {
        (0..40)
            .map(|index| format!("{:x}", (seed + index * 2).wrapping_mul(u64::MAX / 97)))
            .collect::<String>()[..400]
            .to_owned()
    });
    let volume = VolumeRef { name: secret.clone(), id: None };
    let request = Request::Volume { volume, operation: Operation::Subscribe };
    let lengths = [secret, other]
        .map(|token| encode_envelope(&Envelope { token, request: request.clone() }).unwrap().len());
    assert_eq!(lengths[0], lengths[1]);
}

#[test]
fn message_with_many_large_page_sets_is_refused() {
    let mut pages = PageSet::default();
    pages.insert_range(..);
    let decode_sets = |set_count| {
        let held = vec![HeldPages { lsn: 1, pages: pages.clone() }; set_count];
        let operation =
            Operation::Fetch { lsn: None, prefetch: Prefetch { held, ..Prefetch::default() } };
        let request =
            Request::Volume { volume: VolumeRef { name: "jobs".into(), id: None }, operation };
        decode_envelope(&encode_envelope(&Envelope { token: String::new(), request }).unwrap())
    };
    assert_eq!(decode_sets(6).unwrap_err().kind, ErrorKind::LimitExceeded);
    assert!(decode_sets(1).is_ok());
}

#[test]
fn lists_decode_within_the_script_limit_and_are_refused_above_the_message_limit() {
    let builders: [fn(usize) -> Vec<Script>; 3] = [
        |length| vec![Script::default(); length],
        |length| {
            vec![Script { statements: vec![Statement::default(); length], ..Script::default() }]
        },
        |length| {
            let statement =
                Statement { parameters: vec![Value::Null; length], ..Statement::default() };
            vec![Script { statements: vec![statement], ..Script::default() }]
        },
    ];
    // The lengths that must fit. A request with more scripts is refused in any case.
    let min_lengths = [lazypage_core::limits::MAX_SCRIPTS_PER_REQUEST, 200_000, 200_000];
    for (build_scripts, min_length) in builders.into_iter().zip(min_lengths) {
        let build_operation = |length| {
            let prefetch = Prefetch { scripts: build_scripts(length), ..Prefetch::default() };
            Operation::Fetch { lsn: None, prefetch }
        };
        let element_bytes = count_message_bytes(&build_operation(1000)) / 1000;
        let decode_scripts = |byte_count: usize| {
            let operation = build_operation(byte_count / element_bytes);
            let request =
                Request::Volume { volume: VolumeRef { name: "jobs".into(), id: None }, operation };
            let encoded = encode_envelope(&Envelope { token: String::new(), request }).unwrap();
            decode_envelope(&encoded).map(drop).map_err(|error| error.kind)
        };
        assert!(MAX_SCRIPT_BYTES / element_bytes > min_length, "{element_bytes}");
        assert_eq!(decode_scripts(MAX_SCRIPT_BYTES), Ok(()));
        assert_eq!(decode_scripts(MAX_MESSAGE_BYTES + 1000), Err(ErrorKind::LimitExceeded));
    }
}

#[test]
fn values_of_rows_count_with_their_memory() {
    let rows = Rows { rows: vec![vec![Value::Null; 100]; 100], ..Rows::default() };
    assert!(count_message_bytes(&rows) > 10_000 * size_of::<Value>() / 4);
}
