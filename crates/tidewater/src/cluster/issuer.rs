//! Signs a certificate in the name of an authority, byte for byte.
//!
//! rcgen keeps one value for each field of a name, so it would garble `DC=com, DC=example`. It therefore writes the
//! certificate under another issuer's name, which is replaced before the signature that counts.

use std::error::Error;

use rcgen::{CertificateParams, Issuer, KeyIdMethod, KeyPair, SigningKey};
use x509_parser::{extensions::ParsedExtension, parse_x509_certificate};

/// Among the fields that are signed, it follows the version, the serial number and the algorithm (RFC 5280, 4.1).
const ISSUER_FIELD: usize = 3;

/// Takes the authority's certificate as DER, and returns PEM.
pub fn sign(
    params: &CertificateParams,
    key: &KeyPair,
    authority: &[u8],
    authority_key: &KeyPair,
) -> Result<String, Box<dyn Error>> {
    let (_, authority) = parse_x509_certificate(authority)?;
    let mut stand_in = CertificateParams::default();
    for extension in authority.iter_extensions() {
        if let ParsedExtension::SubjectKeyIdentifier(id) = extension.parsed_extension() {
            stand_in.key_identifier_method = KeyIdMethod::PreSpecified(id.0.into());
        }
    }
    let draft = params.signed_by(key, &Issuer::new(stand_in, authority_key))?;
    let [fields, algorithm, _] = &split(draft.der())?[..] else { unreachable!("a certificate has three parts") };
    let mut fields = split(fields)?;
    fields[ISSUER_FIELD] = authority.subject().as_raw().into();
    let signed = join(&fields);
    let signature = authority_key.sign(&signed)?;
    let signature = yasna::construct_der(|writer| writer.write_bitvec_bytes(&signature, 8 * signature.len()));
    let certificate = pem::Pem::new("CERTIFICATE", join(&[signed, algorithm.clone(), signature]));
    Ok(pem::encode_config(&certificate, pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF)))
}

fn split(sequence: &[u8]) -> yasna::ASN1Result<Vec<Vec<u8>>> {
    yasna::parse_der(sequence, |reader| reader.collect_sequence_of(|item| item.read_der()))
}

fn join(items: &[Vec<u8>]) -> Vec<u8> {
    yasna::construct_der(|writer| writer.write_sequence(|it| items.iter().for_each(|item| it.next().write_der(item))))
}
