//! Times and lengths of time, as people type them.

use std::time::Duration;

use jiff::civil::{DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{Span, SpanRelativeTo, Timestamp, ZonedDateTime};
use tarn_format::Millis;

pub(crate) const FORMS: &str = "A time is as in 2027-01-08T19:30:00Z, '10 minutes ago' or 2h. \
    '2027-01-08 19:30' and 19:30 are in this machine's time zone.";

pub(crate) const ZONE_VARIABLE: &str = "TZ";

/// This process's time zone, as [`ZONE_VARIABLE`] would give it to another. It is never the path of a file.
pub(crate) fn own_zone() -> String {
    let now = ZonedDateTime::now();
    let named = now.time_zone().iana_name().map(str::to_owned);
    [named, std::env::var(ZONE_VARIABLE).ok()]
        .into_iter()
        .flatten()
        .find(|it| is_zone(it))
        .unwrap_or_else(|| {
            // POSIX counts westwards.
            let west = -now.offset().seconds();
            let (sign, seconds) = (if west < 0 { '-' } else { '+' }, west.abs());
            format!("LOCAL{sign}{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
        })
}

/// Whether `text` is the name of a zone that this machine knows, or spells one out as POSIX does.
pub(crate) fn is_zone(text: &str) -> bool {
    TimeZone::get(text).is_ok() || TimeZone::posix(text).is_ok()
}

/// The time of a point in RFC 3339. It is exact, so that it names that very point.
pub(crate) fn show(time: Millis) -> String {
    let time = i64::try_from(time).ok().and_then(|it| Timestamp::from_millisecond(it).ok());
    format!("{:.3}", time.unwrap_or(Timestamp::MAX))
}

/// The time that `text` means to somebody for whom it is `now`, or why it means none.
pub(crate) fn parse(text: &str, now: &ZonedDateTime) -> Result<Millis, String> {
    let time = timestamp(text.trim(), now).map_err(|error| error.to_string())?;
    Ok(Millis::try_from(time.as_millisecond()).unwrap_or(0))
}

fn timestamp(text: &str, now: &ZonedDateTime) -> Result<Timestamp, jiff::Error> {
    if let Some(text) = text.strip_suffix("UTC") {
        return timestamp(text.trim_end(), &now.with_time_zone(TimeZone::UTC));
    }
    // The parsers of local times would drop the zone without a word.
    if text.contains('[') {
        let why = format_args!(
            "a zone in brackets needs a date and an offset, as in 2027-01-08T14:05+01:00"
        );
        return text.parse().map_err(|_: jiff::Error| jiff::Error::from_args(why));
    }
    // The shape decides which parser is asked, so that its complaint is about what was meant.
    match (text, text.trim_start_matches(|it: char| it.is_ascii_digit())) {
        ("now", _) => Ok(now.timestamp()),
        ("yesterday", _) => Ok(now.yesterday()?.timestamp()),
        (_, rest) if rest != text && rest.starts_with('-') => text.parse().or_else(|error| {
            let has_offset =
                text.get("2027-01-08".len()..).is_some_and(|it| it.contains(['Z', 'z', '+', '-']));
            if has_offset { Err(error) } else { local(text.parse()?, now) }
        }),
        (_, rest) if rest.starts_with(':') => {
            let padding = if text.len() - rest.len() == 1 { "0" } else { "" };
            let time: Time = format!("{padding}{text}").parse()?;
            if rest.contains(['+', '-']) {
                return Err(jiff::Error::from_args(format_args!(
                    "a time with an offset needs a date"
                )));
            }
            let date = if time <= now.time() { now.date() } else { now.date().yesterday()? };
            local(date.to_datetime(time), now)
        }
        _ => Ok(now.checked_sub(text.parse::<Span>()?.abs())?.timestamp()),
    }
}

/// It fails in the hour that the clocks skip or repeat.
fn local(time: DateTime, now: &ZonedDateTime) -> Result<Timestamp, jiff::Error> {
    now.time_zone().to_ambiguous_timestamp(time).unambiguous()
}

/// The window of a history, which is zero for `off`.
pub(crate) fn parse_window(text: &str) -> Result<Duration, &'static str> {
    if matches!(text, "off" | "none" | "0") {
        return Ok(Duration::ZERO);
    }
    let length =
        text.parse::<Span>().and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()));
    let length = length.ok().and_then(|it| Duration::try_from(it).ok());
    length
        .filter(|it| it.subsec_nanos() == 0)
        .ok_or("it is neither `off` nor a length of time such as 90s, 12h, 7d or 4w")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<String, String> {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        parse(text, &"2027-01-08T12:00:00Z".parse::<Timestamp>().unwrap().to_zoned_datetime(zone))
            .map(show)
    }

    #[test]
    fn times_are_read_as_people_type_them() {
        let forms = "2027-01-08T08:30:00Z|2027-01-08t08:30:00.000z|2027-01-08 03:30:00-05:00|2027-01-08T08:30Z|\
            2027-01-08 09:30|2027-01-08T09:30:00|2027-01-08 08:30 UTC|09:30|9:30|9:30:00|3h30m|-210m|210 minutes ago";
        for text in forms.split('|') {
            assert_eq!(read(text).as_deref(), Ok("2027-01-08T08:30:00.000Z"), "{text}");
        }
        assert_eq!(read("23:00").unwrap(), "2027-01-07T22:00:00.000Z");
        assert_eq!(read("2027-01-08").unwrap(), "2027-01-07T23:00:00.000Z");
    }

    #[test]
    fn what_is_no_time_is_refused_for_its_own_reason() {
        for (text, reason) in [
            ("2027-13-08T08:30:00Z", "month"),
            ("2027-02-30 08:30", "day"),
            ("2027-01-08T14:05[Europe/Paris]", "offset"),
            ("14:05[UTC]", "offset"),
            ("25:00", "hour"),
            ("09:30+05:00", "needs a date"),
            ("2026-10-25 02:30", "ambiguous"),
            ("10 parsecs ago", "unit"),
        ] {
            assert!(read(text).unwrap_err().contains(reason), "{text}: {:?}", read(text));
        }
    }
}
