#include "net/identity.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/error.h"

namespace gangway::net {
namespace {

std::string subject_field(const X509* certificate, int field) {
  char text[256] = "";
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field, text, sizeof text);
  return text;
}

Identity identity_in(const X509* certificate) {
  using enum Identity::Role;
  if (certificate == nullptr) throw Error(Error::kDenied, "the peer showed no certificate");
  const std::string name = subject_field(certificate, NID_commonName);
  const std::string role = subject_field(certificate, NID_organizationalUnitName);
  if (role == "host") return {name, kHost, subject_field(certificate, NID_localityName)};
  if (role == "control") return {name, kControl};
  if (role == "admin") return {name, kAdmin};
  if (role == "viewer") return {name, kViewer};
  throw Error(Error::kDenied, "the certificate of \"{}\" names no role; see gangway certs", name);
}

std::shared_ptr<SSL_CTX> load_context(const TlsFiles& files) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  const auto require = [](int result, const Path& file) {
    if (result != 1) throw Error(Error::kInvalid, "loading {}: {}", file.string(), tls_error());
  };
  require(SSL_CTX_load_verify_file(context, files.authority.c_str()), files.authority);
  require(SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()),
          files.certificate);
  require(SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM), files.key);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  return owner;
}

}  // namespace

std::string_view name_of(Identity::Role role) {
  constexpr std::string_view kNames[] = {"host", "control", "admin", "viewer"};
  return kNames[static_cast<int>(role)];
}

Credentials::Credentials(TlsFiles files)
    : files_(std::move(files)),
      context_(load_context(files_)),
      identity_(identity_in(SSL_CTX_get0_certificate(context_.get()))) {}

SSL_CTX* Credentials::context() { return context_.get(); }

Identity peer_identity(const SSL* session) {
  return identity_in(SSL_get0_peer_certificate(session));
}

std::string tls_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "the connection ended";
}

}  // namespace gangway::net
