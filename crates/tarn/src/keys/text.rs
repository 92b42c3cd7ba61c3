//! A key, in the forms in which people save one.

use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD};
use tarn_format::SecretKey;

const TEXT: &str = "is text, but neither hex nor base64";

/// On failure it says what `saved` is, without quoting it.
///
/// Text never counts as raw bytes, so no password passes for a key. Fewer than one random key in 10^9 is text, or lacks
/// either case of letter in base64.
pub(super) fn parse(saved: &[u8]) -> Result<SecretKey, String> {
    let text = saved.strip_prefix("\u{feff}".as_bytes()).unwrap_or(saved);
    if !text.iter().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace()) {
        let is_printable = |it: char| !it.is_control() || it.is_ascii_whitespace();
        return match saved.split_first_chunk() {
            _ if str::from_utf8(text).is_ok_and(|it| it.chars().all(is_printable)) => {
                Err(TEXT.into())
            }
            Some((key, b"" | b"\n" | b"\r\n")) => Ok(SecretKey(*key)),
            _ if saved.starts_with(b"\xff\xfe") => Err("is in UTF-16; save it as ASCII".into()),
            _ if saved.len() > 1024 => Err("is far too long for a key".into()),
            _ => Err(format!("has {} bytes, not 32", saved.len())),
        };
    }
    // `xxd -p` breaks its lines.
    let word = Vec::from_iter(text.iter().copied().filter(|byte| !byte.is_ascii_whitespace()));
    let digits = word.strip_prefix(b"0x").filter(|it| it.iter().all(u8::is_ascii_hexdigit));
    let digits = digits.unwrap_or(&word);
    let unpadded = &word[..word.iter().rposition(|byte| *byte != b'=').map_or(0, |at| at + 1)];
    let (decoded, form) = if word.is_empty() {
        return Err("is empty".into());
    } else if word.starts_with(b"-----BEGIN") {
        return Err("is in PEM, as a key pair or a certificate is".into());
    } else if digits.iter().all(u8::is_ascii_hexdigit) {
        (hex::decode(digits).ok(), format!("has {} hexadecimal digits, not 64", digits.len()))
    } else {
        let bytes = STANDARD_NO_PAD.decode(unpadded).or_else(|_| URL_SAFE_NO_PAD.decode(unpadded));
        let bytes = bytes.map_err(|_| TEXT)?;
        // Words and hyphens decode too.
        let has = |is_wanted: fn(&u8) -> bool| word[1..].iter().any(is_wanted);
        if text.trim_ascii().contains(&b' ')
            || !has(u8::is_ascii_uppercase)
            || !has(u8::is_ascii_lowercase)
        {
            return Err(TEXT.into());
        }
        let form = format!("has {} bytes in base64, not 32", bytes.len());
        (Some(bytes), form)
    };
    decoded.and_then(|bytes| bytes.try_into().ok()).map(SecretKey).ok_or(form)
}

#[cfg(test)]
mod tests {
    use base64::engine::general_purpose::STANDARD;

    use super::*;

    #[test]
    fn every_usual_form_gives_the_same_key() {
        // It ends as a line does, and has the characters in which the kinds of base64 differ.
        let key = *b"\xfb\xff\xfe0123456789012345678901234\xff \r\n";
        let (hex, base64) = (hex::encode(key), STANDARD.encode(key));
        let texts = [
            format!("{hex}\n"),
            format!("\u{feff}0x{}\r\n", hex.to_uppercase()),
            format!("{}\n{}\n", &hex[..60], &hex[60..]),
            format!(" {base64}\n\n"),
            URL_SAFE_NO_PAD.encode(key),
            hex,
        ];
        let raw = ["", "\n", "\r\n"].map(|end| [&key, end.as_bytes()].concat());
        for saved in texts.map(String::into_bytes).into_iter().chain(raw) {
            assert_eq!(parse(&saved), Ok(SecretKey(key)), "{}", saved.escape_ascii());
        }
    }

    #[test]
    fn anything_else_is_named_for_what_it_is() {
        for (saved, why) in [
            (&b" \n"[..], "is empty"),
            (b"000102030405060708090a0b0c0d0e0f", "has 32 hexadecimal digits, not 64"),
            (&[b'a'; 63], "has 63 hexadecimal digits, not 64"),
            (b"c2l4dGVlbiBieXRlcyEhIQ==\n", "has 16 bytes in base64, not 32"),
            (b"correct horse, battery & staple\n", "is text, but neither hex nor base64"),
            ("Straße über Köln 2027 geheim!".as_bytes(), TEXT),
            ("мой-секретный-код".as_bytes(), TEXT),
            (b"The Quick Brown Fox Jumps Over All Of The Lazy Hounds", TEXT),
            (b"Correct-horse-battery-staple-orange-bananas", TEXT),
            (b"-----BEGIN PRIVATE KEY-----\n", "is in PEM, as a key pair or a certificate is"),
            (b"\xff\xfea\0b\0", "is in UTF-16; save it as ASCII"),
            (&[0x80; 64], "has 64 bytes, not 32"),
            (&[0; 4096], "is far too long for a key"),
        ] {
            assert_eq!(parse(saved), Err(why.to_owned()));
        }
    }
}
