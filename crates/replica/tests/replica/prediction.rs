//! The reads that are predicted from a list.

use lazypage_core::script::{Rows, Script, Statement, Value};
use lazypage_replica::ReadPredictor;

fn create_read(sql: &str, parameters: &[Value]) -> Script {
    let statement = Statement { parameters: parameters.to_vec(), ..Statement::new(sql) };
    Script { statements: vec![statement], ..Script::default() }
}

/// Returns rows of an id, a text key and a priority that repeats.
fn create_list(ids: impl IntoIterator<Item = i64>) -> Rows {
    let create_row = |id: i64| vec![id.into(), format!("key{id}").into(), 50.into()];
    let columns = ["id", "key", "priority"].map(str::to_owned).to_vec();
    Rows { columns, rows: ids.into_iter().map(create_row).collect(), ..Rows::default() }
}

fn create_predictor(ids: impl IntoIterator<Item = i64>) -> ReadPredictor {
    let mut predictor = ReadPredictor::default();
    predictor.record_read(&create_read("list", &[2.into()]), [&create_list(ids)].into_iter());
    predictor
}

fn predict_parameters(predictor: &mut ReadPredictor, parameters: &[Value]) -> Vec<Vec<Value>> {
    let predicted = predictor.predict_reads(&create_read("detail", parameters));
    predicted.into_iter().map(|mut script| script.statements.remove(0).parameters).collect()
}

#[test]
fn key_or_position_of_a_row_is_replaced_by_those_of_the_other_rows() {
    let mut predictor = create_predictor([70, 80, 90]);
    let cases: [(Value, [Value; 2]); 3] = [
        (80.into(), [70.into(), 90.into()]),
        ("key90".into(), ["key70".into(), "key80".into()]),
        (0.into(), [1.into(), 2.into()]),
    ];
    for (key, other_keys) in cases {
        // The first parameter is that of the list, although it is also a position.
        let expected = other_keys.map(|other| vec![2.into(), other.clone(), other]);
        assert_eq!(predict_parameters(&mut predictor, &[2.into(), key.clone(), key]), expected);
    }
}

#[test]
fn read_that_names_no_row_predicts_nothing() {
    let mut predictor = create_predictor([70, 80, 90]);
    for value in [50.into(), 3.into(), "key".into(), Value::Null] {
        assert_eq!(predict_parameters(&mut predictor, &[value]).len(), 0);
    }
    assert_eq!(predictor.predict_reads(&create_read("list", &[80.into()])), []);
    assert_eq!(predict_parameters(&mut ReadPredictor::default(), &[0.into()]).len(), 0);
}

#[test]
fn rows_of_a_detail_do_not_replace_the_list_and_another_list_does() {
    let mut predictor = create_predictor([70, 80]);
    let other_rows = create_list(1000..2000);
    predictor.record_read(&create_read("detail", &[70.into()]), [&other_rows].into_iter());
    assert_eq!(predict_parameters(&mut predictor, &[80.into()]), [[Value::from(70)]]);
    predictor.record_read(&create_read("another list", &[]), [&other_rows].into_iter());
    assert_eq!(predict_parameters(&mut predictor, &[80.into()]).len(), 0);
    assert_eq!(predict_parameters(&mut predictor, &[1000.into()]).len(), 11);
}

#[test]
fn equal_reads_are_predicted_at_every_second_miss() {
    let mut predictor = ReadPredictor::default();
    let mut count_predictions = |ids: [i64; 3], sql: &str, row_index: usize| {
        predictor.record_read(&create_read("list", &[]), [&create_list(ids)].into_iter());
        predictor.predict_reads(&create_read(sql, &[ids[row_index].into()])).len()
    };
    let ids = [70, 80, 90];
    assert_eq!([0, 1, 2, 0].map(|index| count_predictions(ids, "detail", index)), [2, 0, 2, 0]);
    assert_eq!(count_predictions(ids, "detail", 0), 2);
    assert_eq!(count_predictions(ids, "history", 0), 2);
    assert_eq!(count_predictions([70, 80, 91], "detail", 0), 2);
    assert_eq!(count_predictions(ids, "detail", 1), 0);
}
