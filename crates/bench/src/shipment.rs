//! Shipment events in JSON. A value is a header, which has the record's identity and a unique event
//! ID, and one of the prepared bodies. So writing or checking a body is one copy or comparison.

use std::io::Write;
use std::sync::LazyLock;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::record::{KEY_SIZE, RecordIdentity, Source, get_size_at, mix_bits};

/// Among 1,000 records, 1.5% repeat the body of another.
const BODY_COUNT: usize = 32_768;
const TYPICAL_HEADER_SIZE: usize = 130;
const MAX_HEADER_SIZE: usize = 192;
/// Its prefix fills a body to its exact size. It is longer than any field or reading.
const NOTE: &str = "Keep upright and dry. Call the consignee thirty minutes before arrival, use the \
    rear dock, and have the receiver verify the seal before unloading.";

enum Field {
    Identifier,
    /// Below this limit.
    Integer(u32),
    /// A mean and the largest deviation from it, in hundredths.
    Measurement(i32, i32),
    /// One of these JSON values.
    Choice(&'static [&'static str]),
}

/// A small record has only the first fields. A large one has all, and then sensor readings.
const FIELDS: &[(&str, Field)] = &[
    ("event_type", Field::Choice(&[r#""position_update""#, r#""hub_arrival""#, r#""departure""#])),
    ("trace_id", Field::Identifier),
    ("schema", Field::Choice(&[r#""freight.tracking.ShipmentEvent/v3""#])),
    ("status", Field::Choice(&[r#""in_transit""#, r#""out_for_delivery""#, r#""delayed""#])),
    (
        "carrier",
        Field::Choice(&[
            r#"{"code":"NLFT","name":"North Lake Freight","mode":"truckload"}"#,
            r#"{"code":"PRLG","name":"Prairie Logistics","mode":"intermodal"}"#,
        ]),
    ),
    ("latitude", Field::Measurement(3900, 400)),
    ("longitude", Field::Measurement(-8700, 400)),
    ("speed_kph", Field::Measurement(6000, 5000)),
    ("heading", Field::Integer(360)),
    ("odometer_km", Field::Integer(900_000)),
    ("waybill_id", Field::Identifier),
    ("origin", Field::Choice(HUBS)),
    ("destination", Field::Choice(HUBS)),
    ("temperature_celsius", Field::Measurement(400, 150)),
    ("humidity_percent", Field::Measurement(5500, 2000)),
    (
        "equipment",
        Field::Choice(&[
            r#"{"kind":"refrigerated_trailer","length_feet":53,"door_open":false,"seal_intact":true}"#,
            r#"{"kind":"dry_van","length_feet":48,"door_open":false,"seal_intact":true}"#,
        ]),
    ),
    ("service_level", Field::Choice(&[r#""standard""#, r#""expedited""#])),
    ("gross_weight_kg", Field::Integer(20_000)),
    (
        "cargo",
        Field::Choice(&[
            r#"{"category":"perishable_food","hazardous":false,"stackable":true,"packaging":"pallet"}"#,
            r#"{"category":"machine_parts","hazardous":false,"stackable":false,"packaging":"crate"}"#,
        ]),
    ),
    ("billing", Field::Choice(&[r#"{"terms":"prepaid","currency":"USD","insured":true}"#])),
    ("device", Field::Choice(&[r#"{"model":"TK-400","firmware":"2.14.1","network":"lte-m"}"#])),
];
const HUBS: &[&str] = &[
    r#"{"city":"Chicago","region":"IL","postal_code":"60638","country":"US"}"#,
    r#"{"city":"Columbus","region":"OH","postal_code":"43217","country":"US"}"#,
    r#"{"city":"Memphis","region":"TN","postal_code":"38118","country":"US"}"#,
];

/// Each body closes the object that a header opens.
pub static BODIES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let mut random = SmallRng::seed_from_u64(0);
    let sizes = (0..BODY_COUNT).map(|index| get_size_at((index as f64 + 0.5) / BODY_COUNT as f64));
    sizes.map(|size| generate_body(size - KEY_SIZE - TYPICAL_HEADER_SIZE, &mut random)).collect()
});

impl Field {
    fn generate_value(&self, random: &mut SmallRng) -> String {
        match *self {
            Self::Identifier => format!("\"{:032x}\"", random.random::<u128>()),
            Self::Integer(limit) => random.random_range(0..limit).to_string(),
            Self::Measurement(mean, deviation) => {
                (f64::from(mean + random.random_range(-deviation..=deviation)) / 100.0).to_string()
            }
            Self::Choice(values) => values[random.random_range(0..values.len())].into(),
        }
    }
}

fn generate_body(size: usize, random: &mut SmallRng) -> String {
    let mut free_size = size - r#""readings":[],"note":""}"#.len();
    let mut reserve_space = |text: &String| {
        free_size.checked_sub(text.len()).inspect(|remainder| free_size = *remainder).is_some()
    };
    let fields =
        FIELDS.iter().map(|(name, field)| format!("\"{name}\":{},", field.generate_value(random)));
    let fields: String = fields.take_while(&mut reserve_space).collect();
    let readings = (0..).map(|index| {
        let separator = if index == 0 { "" } else { "," };
        let zone = ["front", "middle", "rear"][index % 3];
        let celsius = random.random_range(3.5..4.5);
        format!(
            r#"{separator}{{"sensor":"air_temperature","zone":"{zone}","unit":"celsius","value":{celsius:.2}}}"#
        )
    });
    let readings: String = readings.take_while(reserve_space).collect();
    format!(r#"{fields}"readings":[{readings}],"note":"{}"}}"#, &NOTE[..free_size])
}

pub fn get_body(identity_hash: u64) -> &'static str {
    &BODIES[identity_hash as usize % BODY_COUNT]
}

pub fn format_header(identity: &RecordIdentity) -> Vec<u8> {
    let RecordIdentity { partition, sequence, key_index, scheduled_ns, .. } = identity;
    let ((kind, source_id), hash) = (identity.encode_source(), identity.compute_hash());
    let mut header = Vec::with_capacity(MAX_HEADER_SIZE);
    write!(
        header,
        "{{\"source\":[{kind},{source_id}],\"partition\":{partition},\"sequence\":{sequence},\
         \"unit\":{key_index},\"scheduled_ns\":{scheduled_ns},\"event_id\":\"{hash:016x}{:016x}\",",
        mix_bits(hash)
    )
    .expect("a Vec grows");
    header
}

/// Returns the identity and the body, or `None` if the header differs from that of its identity.
pub fn parse_header(value: &[u8]) -> Option<(RecordIdentity, &[u8])> {
    let mut numbers =
        value.split(|byte| !byte.is_ascii_digit()).filter(|digits| !digits.is_empty());
    let mut parse_number = || str::from_utf8(numbers.next()?).ok()?.parse::<u64>().ok();
    let identity = RecordIdentity {
        source: Source::decode(parse_number()?.try_into().ok()?, parse_number()?)?,
        partition: parse_number()?.try_into().ok()?,
        sequence: parse_number()?,
        key_index: parse_number()?.try_into().ok()?,
        scheduled_ns: parse_number()?,
    };
    Some((identity, value.strip_prefix(format_header(&identity).as_slice())?))
}

#[cfg(test)]
mod tests {
    use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp, Record};

    use super::*;
    use crate::record::RecordFormat;

    fn generate_record(index: u64) -> (RecordIdentity, [u8; KEY_SIZE], Vec<u8>) {
        let hash = mix_bits(index);
        let identity = RecordIdentity {
            source: Source::Producer(hash as u32 % 160),
            partition: 17,
            sequence: 100 + index / 160,
            key_index: (hash >> 32) as u32 % 50 * 2000,
            scheduled_ns: 20_000_000_000 + index * 1_300_000 + hash % 1_000_000,
        };
        let mut value = Vec::new();
        (identity, RecordFormat::Shipment.encode(&identity, &mut value), value)
    }

    #[test]
    fn values_are_json_of_200_b_to_10_kb_with_a_mean_of_1_kb() {
        let get_size = |(identity, key, value): (_, [u8; KEY_SIZE], Vec<u8>)| {
            serde_json::from_slice::<serde::de::IgnoredAny>(&value).unwrap();
            assert_eq!(
                RecordFormat::Shipment.get_size(&identity),
                (key.len() + value.len()) as u64
            );
            key.len() + value.len()
        };
        let sizes: Vec<_> = (0..100_000).map(generate_record).map(get_size).collect();
        assert!((195..215).contains(sizes.iter().min().unwrap()));
        assert!((9990..10_010).contains(sizes.iter().max().unwrap()));
        let mean = sizes.iter().sum::<usize>() / sizes.len();
        assert!((990..1010).contains(&mean), "the mean is {mean}");
    }

    #[test]
    fn change_of_any_byte_is_detected() {
        let (identity, key, value) = generate_record(1);
        let decode_value = |value: &[u8]| {
            let (key, value, headers) = (Some(&key[..]), Some(value), Default::default());
            RecordFormat::Shipment.decode(&Record { offset: 0, timestamp: 0, key, value, headers })
        };
        assert_eq!(decode_value(&value), Some(identity));
        for index in 0..value.len() {
            let mut corrupt_value = value.clone();
            corrupt_value[index] ^= 1;
            assert_eq!(decode_value(&corrupt_value), None, "byte {index}");
            assert_eq!(decode_value(&value[..index]), None, "length {index}");
        }
    }

    #[test]
    fn records_compress_well_only_together() {
        const RECORD_COUNT: usize = 12_800;
        let records: Vec<_> = (0..RECORD_COUNT as u64).map(generate_record).collect();
        let get_mean_size = |(batch_length, compression)| {
            let batch_sizes = records.chunks(batch_length).map(|records| {
                let mut builder = BatchBuilder::new();
                for (_, key, value) in records {
                    builder.append_record(0, Some(key), Some(value), &[]);
                }
                let stamp = ProducerStamp { producer_id: 1, producer_epoch: 0, base_sequence: 0 };
                builder.finish(compression, stamp).len()
            });
            batch_sizes.sum::<usize>() / RECORD_COUNT
        };
        let forms = [(1, Compression::Zstd), (128, Compression::Zstd), (128, Compression::Lz4)];
        let sizes = forms.map(get_mean_size);
        println!("{sizes:?}");
        assert!(matches!(sizes, [500..750, 140..185, 230..330]), "bytes a record: {sizes:?}");
    }
}
