#include "net/certificates.h"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "base/check.h"

namespace rangefs {
namespace {

using UniqueBio = std::unique_ptr<BIO, decltype(&BIO_free)>;
using UniqueStoreContext = std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)>;

/// 112 bits of security, so no signature uses SHA-1.
constexpr int kAuthenticationLevel = 2;
/// OpenSSL rounds the strength of a somewhat shorter key up to 112 bits.
constexpr int kMinRsaBitCount = 2048;

bool has_short_rsa_key(const X509* certificate) {
  const EVP_PKEY* key = X509_get0_pubkey(certificate);
  return (EVP_PKEY_is_a(key, "RSA") == 1 || EVP_PKEY_is_a(key, "RSA-PSS") == 1) &&
         EVP_PKEY_get_bits(key) < kMinRsaBitCount;
}

UniqueStoreContext create_store_context(X509_STORE* store, const Certificate& certificate,
                                        STACK_OF(X509) * intermediates = nullptr) {
  UniqueStoreContext context{X509_STORE_CTX_new(), X509_STORE_CTX_free};
  RANGEFS_CHECK(X509_STORE_CTX_init(context.get(), store, certificate.get(), intermediates) == 1);
  return context;
}

CertificateRejection::Cause get_rejection_cause(int error) {
  switch (error) {
    case X509_V_ERR_CERT_REVOKED:
      return CertificateRejection::Cause::kRevoked;
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return CertificateRejection::Cause::kExpired;
    case X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT:
    case X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN:
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT:
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY:
      return CertificateRejection::Cause::kUnknownAuthority;
    case X509_V_ERR_INVALID_PURPOSE:
      return CertificateRejection::Cause::kWrongUsage;
    default:
      return CertificateRejection::Cause::kOther;
  }
}

tl::unexpected<CertificateRejection> make_rejection(const X509_STORE_CTX* context) {
  using Cause = CertificateRejection::Cause;
  const int error = X509_STORE_CTX_get_error(context);
  CertificateRejection rejection{get_rejection_cause(error), X509_verify_cert_error_string(error)};
  // These checks follow that of the signatures.
  if (rejection.cause == Cause::kRevoked || rejection.cause == Cause::kWrongUsage ||
      (rejection.cause == Cause::kExpired && X509_STORE_CTX_get_error_depth(context) == 0)) {
    rejection.identity = Certificate{X509_STORE_CTX_get0_cert(context)}.get_identity();
  }
  ERR_clear_error();
  return tl::make_unexpected(std::move(rejection));
}

std::string get_text(const UniqueBio& memory) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &data);
  return {data, size};
}

std::string format_name(const X509_NAME* name) {
  const UniqueBio text{BIO_new(BIO_s_mem()), BIO_free};
  X509_NAME_print_ex(text.get(), name, 0, XN_FLAG_RFC2253);
  return get_text(text);
}

/// The number of objects with one of the labels that `text` begins or ends, whether or not validly.
size_t count_pem_objects(std::string_view text, std::initializer_list<std::string_view> labels) {
  const auto count_boundaries = [&](std::string_view keyword) {
    size_t count = 0;
    for (size_t offset = 0; (offset = text.find(keyword, offset)) != std::string_view::npos;) {
      offset += keyword.size();
      count += std::ranges::any_of(
          labels, [&](std::string_view label) { return text.substr(offset).starts_with(label); });
    }
    return count;
  };
  return std::max(count_boundaries("BEGIN "), count_boundaries("END "));
}

CalendarTime convert_time(const ASN1_TIME* time) {
  tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return CalendarTime{std::chrono::seconds{timegm(&fields)}};
}

/// Accepts the extended key usage of TLS and that of RPC-with-TLS (RFC 9289 section 5.2.1.1).
bool has_extended_key_usage(X509* certificate, TlsRole role) {
  const bool is_client = role == TlsRole::kClient;
  // All bits are set if the certificate has no such extension.
  if ((X509_get_extended_key_usage(certificate) & (is_client ? XKU_SSL_CLIENT : XKU_SSL_SERVER)) !=
      0) {
    return true;
  }
  const std::string_view rpc_usage = is_client ? "1.3.6.1.5.5.7.3.33" : "1.3.6.1.5.5.7.3.34";
  const std::unique_ptr<EXTENDED_KEY_USAGE, decltype(&EXTENDED_KEY_USAGE_free)> usages{
      static_cast<EXTENDED_KEY_USAGE*>(
          X509_get_ext_d2i(certificate, NID_ext_key_usage, nullptr, nullptr)),
      EXTENDED_KEY_USAGE_free};
  for (int index = 0; index < sk_ASN1_OBJECT_num(usages.get()); ++index) {
    std::array<char, 64> text{};
    OBJ_obj2txt(text.data(), text.size(), sk_ASN1_OBJECT_value(usages.get(), index), 1);
    if (text.data() == rpc_usage) return true;
  }
  return false;
}

}  // namespace

CalendarTime get_calendar_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

bool is_attribute_type(const std::string& type) {
  if (OBJ_sn2nid(type.c_str()) != NID_undef) return true;
  // The identifiers of the known types are consecutive, with a few gaps.
  const int end_nid = OBJ_new_nid(0);
  bool is_known = false;
  for (int nid = NID_undef + 1; nid < end_nid && !is_known; ++nid) {
    const char* name = OBJ_nid2sn(nid);
    is_known = name != nullptr && strcasecmp(name, type.c_str()) == 0;
  }
  ERR_clear_error();
  // An unknown type is printed as its object identifier.
  return is_known || (!type.empty() && type.find_first_not_of(".0123456789") == std::string::npos);
}

Certificate::Certificate(X509* certificate) : certificate_(certificate, X509_free) {
  X509_up_ref(certificate);
}

std::string Certificate::get_identity() const {
  if (std::string subject = format_name(X509_get_subject_name(get())); !subject.empty()) {
    return subject;
  }
  // RFC 5280 section 4.1.2.6: a certificate without a subject has alternative names.
  const int index = X509_get_ext_by_NID(get(), NID_subject_alt_name, -1);
  if (index < 0) return "(anonymous certificate)";
  const UniqueBio text{BIO_new(BIO_s_mem()), BIO_free};
  X509V3_EXT_print(text.get(), X509_get_ext(get(), index), 0, 0);
  return get_text(text);
}

CalendarTime Certificate::get_expiry() const { return convert_time(X509_get0_notAfter(get())); }

std::string Certificate::encode_pem() const {
  const UniqueBio text{BIO_new(BIO_s_mem()), BIO_free};
  PEM_write_bio_X509(text.get(), get());
  return get_text(text);
}

NetResult<std::string> normalize_private_key(std::string_view text) {
  const UniqueBio input{BIO_new_mem_buf(text.data(), text.size()), BIO_free};
  // An encrypted key fails to load instead of prompting on the terminal.
  const auto refuse_password = [](char*, int, int, void*) { return -1; };
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key{
      PEM_read_bio_PrivateKey(input.get(), nullptr, refuse_password, nullptr), EVP_PKEY_free};
  ERR_clear_error();
  if (!key) return make_net_error(EINVAL, "it has no unencrypted PEM key");
  // Keys of other types ignore these parameters.
  EVP_PKEY_set_int_param(key.get(), OSSL_PKEY_PARAM_EC_INCLUDE_PUBLIC, 1);
  EVP_PKEY_set_utf8_string_param(key.get(), OSSL_PKEY_PARAM_EC_POINT_CONVERSION_FORMAT,
                                 "uncompressed");
  const UniqueBio output{BIO_new(BIO_s_mem()), BIO_free};
  if (PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) !=
      1) {
    return make_net_error(EINVAL, take_openssl_error());
  }
  return get_text(output);
}

NetResult<PemObjects> PemObjects::parse(std::string_view text) {
  // OpenSSL skips whatever is between PEM objects. Every DER object has this tag, and no text does.
  if (text.find(char{V_ASN1_OBJECT}) != std::string_view::npos) {
    return make_net_error(EINVAL, "it has DER or other binary data; convert that to PEM");
  }
  if (text.find('\0') != std::string_view::npos) {
    return make_net_error(EINVAL, "it has NUL bytes, as UTF-16 does; save it as ASCII");
  }
  const UniqueBio input{BIO_new_mem_buf(text.data(), text.size()), BIO_free};
  STACK_OF(X509_INFO)* entries = PEM_X509_INFO_read_bio(input.get(), nullptr, nullptr, nullptr);
  if (entries == nullptr) return make_net_error(EINVAL, take_openssl_error());
  PemObjects objects;
  for (int index = 0; index < sk_X509_INFO_num(entries); ++index) {
    X509_INFO* entry = sk_X509_INFO_value(entries, index);
    if (entry->x509 != nullptr) objects.certificates.emplace_back(entry->x509);
    if (entry->crl != nullptr) {
      objects.revocation_lists.emplace_back(std::exchange(entry->crl, nullptr), X509_CRL_free);
    }
  }
  sk_X509_INFO_pop_free(entries, X509_INFO_free);
  if (count_pem_objects(text, {"X509 CRL"}) != objects.revocation_lists.size() ||
      count_pem_objects(text, {"CERTIFICATE-", "X509 CERTIFICATE", "TRUSTED CERTIFICATE"}) !=
          objects.certificates.size()) {
    return make_net_error(EINVAL,
                          "a certificate or revocation list in it is not valid PEM; each needs its "
                          "-----BEGIN and -----END lines, without indentation");
  }
  return objects;
}

NetResult<void> PemObjects::check_chain_completeness() const {
  const auto find_certificate = [this](const X509_NAME* subject) -> X509* {
    const auto found = std::ranges::find_if(certificates, [&](const Certificate& certificate) {
      return X509_NAME_cmp(subject, X509_get_subject_name(certificate.get())) == 0;
    });
    return found == certificates.end() ? nullptr : found->get();
  };
  for (const Certificate& certificate : certificates) {
    const X509_NAME* issuer = X509_get_issuer_name(certificate.get());
    if (find_certificate(issuer) != nullptr) continue;
    for (const auto& list : revocation_lists) {
      // Neither the absent issuer nor an authority below it can revoke that issuer.
      const X509_NAME* top_name = X509_CRL_get_issuer(list.get());
      for (size_t depth = 0; depth < certificates.size(); ++depth) {
        const X509* top = find_certificate(top_name);
        if (top == nullptr) break;
        top_name = X509_get_issuer_name(top);
      }
      if (X509_NAME_cmp(top_name, issuer) == 0) continue;
      return make_net_error(EINVAL, fmt::format("the list of {0} may revoke {1}, which issued {2}; "
                                                "append the certificate of {1} to this file",
                                                format_name(X509_CRL_get_issuer(list.get())),
                                                format_name(issuer), certificate.get_identity()));
    }
  }
  return {};
}

NetResult<TrustStore> TrustStore::create(PemObjects objects,
                                         const std::vector<Certificate>& ancestors) {
  for (const auto& list : objects.revocation_lists) {
    const X509_NAME* issuer = X509_CRL_get_issuer(list.get());
    bool has_issuer = false;
    bool has_signature = false;
    for (const Certificate& authority : objects.certificates) {
      if (X509_NAME_cmp(issuer, X509_get_subject_name(authority.get())) != 0) continue;
      has_issuer = true;
      has_signature |= X509_CRL_verify(list.get(), X509_get0_pubkey(authority.get())) == 1;
    }
    ERR_clear_error();
    if (has_issuer && !has_signature) {
      return make_net_error(
          EINVAL, fmt::format("the list is not signed by the authority {}", format_name(issuer)));
    }
  }
  TrustStore trust;
  trust.objects_ = std::move(objects);
  trust.remove_revoked_authorities(ancestors);
  trust.store_.reset(X509_STORE_new(), X509_STORE_free);
  for (const Certificate& authority : trust.objects_.certificates) {
    RANGEFS_CHECK(X509_STORE_add_cert(trust.get(), authority.get()) == 1);
  }
  return trust;
}

/// Verification ends at the first authority, so it would not notice that one above is revoked.
void TrustStore::remove_revoked_authorities(std::vector<Certificate> ancestors) {
  std::vector<Certificate> revoked;
  const auto has_revoked_chain = [&](const Certificate& authority) {
    return is_revoked(authority.get()) || std::ranges::any_of(revoked, [&](const auto& issuer) {
             return X509_check_issued(issuer.get(), authority.get()) == X509_V_OK;
           });
  };
  const auto remove_revoked = [&](std::vector<Certificate>& authorities) {
    const auto found = std::ranges::find_if(authorities, has_revoked_chain);
    if (found == authorities.end()) return false;
    revoked.push_back(*found);
    authorities.erase(found);
    return true;
  };
  while (remove_revoked(ancestors) || remove_revoked(objects_.certificates)) {
  }
}

bool TrustStore::is_revoked(X509* certificate) const {
  return std::ranges::any_of(objects_.revocation_lists, [certificate](const auto& list) {
    return X509_CRL_get0_by_cert(list.get(), nullptr, certificate) == 1;
  });
}

bool TrustStore::verify_peer(X509_STORE_CTX* context, TlsRole peer_role) const {
  if (peer_role == TlsRole::kClient) X509_STORE_CTX_set0_untrusted(context, nullptr);
  X509_VERIFY_PARAM* parameters = X509_STORE_CTX_get0_param(context);
  X509_VERIFY_PARAM_set_flags(parameters, X509_V_FLAG_PARTIAL_CHAIN);
  X509_VERIFY_PARAM_set_purpose(parameters, X509_PURPOSE_ANY);
  if (X509_verify_cert(context) != 1) return false;

  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context);
  int error = X509_V_OK;
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    X509* certificate = sk_X509_value(chain, index);
    if (!has_extended_key_usage(certificate, peer_role) ||
        (index == 0 && (X509_get_key_usage(certificate) & KU_DIGITAL_SIGNATURE) == 0)) {
      error = X509_V_ERR_INVALID_PURPOSE;
    }
    if (has_short_rsa_key(certificate)) {
      error = index == 0 ? X509_V_ERR_EE_KEY_TOO_SMALL : X509_V_ERR_CA_KEY_TOO_SMALL;
    }
    if (is_revoked(certificate)) error = X509_V_ERR_CERT_REVOKED;
  }
  X509_STORE_CTX_set_error(context, error);
  return error == X509_V_OK;
}

tl::expected<Certificate, CertificateRejection> TrustStore::verify_handshake(
    std::span<const std::span<const unsigned char>> chain, TlsRole peer_role,
    const std::string& peer_name) const {
  const std::shared_ptr<STACK_OF(X509)> certificates{
      sk_X509_new_null(), [](STACK_OF(X509) * stack) { sk_X509_pop_free(stack, X509_free); }};
  for (const std::span<const unsigned char> encoding : chain) {
    const unsigned char* bytes = encoding.data();
    X509* certificate = d2i_X509(nullptr, &bytes, std::ssize(encoding));
    if (certificate == nullptr)
      return tl::make_unexpected(CertificateRejection{.reason = take_openssl_error()});
    RANGEFS_CHECK(sk_X509_push(certificates.get(), certificate) > 0);
  }
  if (chain.empty()) return tl::make_unexpected(CertificateRejection{.reason = "no certificate"});
  Certificate certificate{sk_X509_value(certificates.get(), 0)};
  const UniqueStoreContext context = create_store_context(get(), certificate, certificates.get());
  X509_VERIFY_PARAM* parameters = X509_STORE_CTX_get0_param(context.get());
  X509_VERIFY_PARAM_set_auth_level(parameters, kAuthenticationLevel);
  // RFC 9289 section 5.2.1 forbids wildcard names.
  X509_VERIFY_PARAM_set_hostflags(parameters, X509_CHECK_FLAG_NO_WILDCARDS);
  if (!peer_name.empty() && X509_VERIFY_PARAM_set1_ip_asc(parameters, peer_name.c_str()) != 1) {
    RANGEFS_CHECK(X509_VERIFY_PARAM_set1_host(parameters, peer_name.c_str(), 0) == 1);
  }
  if (verify_peer(context.get(), peer_role)) return certificate;
  return make_rejection(context.get());
}

NetResult<CalendarTime> TrustStore::verify_client(const Certificate& certificate) const {
  const UniqueStoreContext context = create_store_context(get(), certificate);
  if (!verify_peer(context.get(), TlsRole::kClient)) {
    ERR_clear_error();
    return make_net_error(EPROTO,
                          X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
  }
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context.get());
  return std::min(certificate.get_expiry(),
                  Certificate{sk_X509_value(chain, sk_X509_num(chain) - 1)}.get_expiry());
}

std::vector<Expiry> TrustStore::list_expiries() const {
  std::vector<Expiry> expiries;
  for (const Certificate& authority : objects_.certificates) {
    expiries.push_back(
        {Expiry::Kind::kAuthority, authority.get_identity(), authority.get_expiry()});
  }
  for (const auto& list : objects_.revocation_lists) {
    if (const ASN1_TIME* time = X509_CRL_get0_nextUpdate(list.get())) {
      expiries.push_back({Expiry::Kind::kRevocationList,
                          format_name(X509_CRL_get_issuer(list.get())), convert_time(time)});
    }
  }
  return expiries;
}

}  // namespace rangefs
