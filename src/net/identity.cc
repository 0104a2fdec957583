#include "net/identity.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/async.h"
#include "net/gcm_provider.h"

namespace gangway::net {
namespace {

std::string subject_field(const X509* certificate, int field) {
  char text[256] = "";
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field, text, sizeof text);
  return text;
}

std::string serial_in(const ASN1_INTEGER* number) {
  return std::string(as_text({ASN1_STRING_get0_data(number), size_t(ASN1_STRING_length(number))}));
}

Identity identity_in(const X509* certificate) {
  using enum Identity::Role;
  if (certificate == nullptr) throw Error(Error::kDenied, "the peer showed no certificate");
  const std::string name = subject_field(certificate, NID_commonName);
  const std::string role = subject_field(certificate, NID_organizationalUnitName);
  for (const Identity::Role known : {kHost, kControl, kAdmin, kViewer}) {
    if (role != name_of(known)) continue;
    return {name, known, known == kHost ? subject_field(certificate, NID_localityName) : "",
            serial_in(X509_get0_serialNumber(certificate))};
  }
  throw Error(Error::kDenied, "the certificate of \"{}\" names no role; see gangway certs", name);
}

std::string stamp_of(std::initializer_list<Path> files) {
  std::string stamp;
  for (const Path& file : files) {
    struct stat status{};
    ::stat(file.c_str(), &status);
    stamp += fmt::format("{} {} {}.{} ", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                         status.st_ctim.tv_nsec);
  }
  return stamp;
}

// The file is trusted as the configuration is, so its signature is not checked. It may hold the
// lists of several authorities.
std::set<std::string> load_revoked(const Path& file) {
  std::set<std::string> serials;
  if (file.empty()) return serials;
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_file(file.c_str(), "r"), BIO_free);
  size_t lists = 0;
  while (X509_CRL* list =
             input ? PEM_read_bio_X509_CRL(input.get(), nullptr, nullptr, nullptr) : nullptr) {
    const auto* entries = X509_CRL_get_REVOKED(list);
    for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i) {
      serials.insert(serial_in(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i))));
    }
    X509_CRL_free(list);
    ++lists;
  }
  const std::string ending = tls_error();
  if (lists == 0) throw Error(Error::kInvalid, "loading {}: {}", file.string(), ending);
  return serials;
}

int verify_unrevoked(X509_STORE_CTX* chain, void* revoked) {
  if (X509_verify_cert(chain) != 1) return 0;
  const std::string serial = serial_in(X509_get0_serialNumber(X509_STORE_CTX_get0_cert(chain)));
  if (!static_cast<const std::set<std::string>*>(revoked)->contains(serial)) return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_CERT_REVOKED);
  return 0;
}

std::shared_ptr<SSL_CTX> load_context(const TlsFiles& files, std::set<std::string>* revoked) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new_ex(nullptr, prefer_fast_gcm(), TLS_method()),
                                 SSL_CTX_free);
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
  // A rack's hosts all greet each other as a drain begins. With P-384, which some systems put
  // first, that takes three times the CPU.
  SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, verify_unrevoked, revoked);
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
      context_stamps_{stamp_of({files_.authority, files_.certificate, files_.key})},
      revoked_stamps_{stamp_of({files_.revoked})},
      revoked_(std::make_unique<std::set<std::string>>(load_revoked(files_.revoked))),
      context_(load_context(files_, revoked_.get())),
      identity_(identity_in(SSL_CTX_get0_certificate(context_.get()))) {}

SSL_CTX* Credentials::context() {
  follow_files();
  return context_.get();
}

bool Credentials::is_revoked(const Identity& peer) {
  follow_files();
  return revoked_->contains(peer.serial);
}

int64_t Credentials::expiry_unix_seconds() {
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context())), &expiry);
  return timegm(&expiry);
}

void Credentials::follow_files() {
  check_on_loop();
  if (now() - last_look_ < 1s) return;
  last_look_ = now();
  // A failure may pass, as a shortage of descriptors does, so the files are then tried again.
  const auto follow = [](Followed& followed, std::initializer_list<Path> files, auto load) {
    const std::string stamp = stamp_of(files);
    if (stamp == followed.loaded) return;
    try {
      load();
      followed.loaded = stamp;
    } catch (const Error& error) {
      if (std::exchange(followed.reported, stamp) != stamp)
        spdlog::warn("keeping the TLS files that were loaded before: {}", error.what());
    }
  };
  follow(revoked_stamps_, {files_.revoked}, [&] {
    *revoked_ = load_revoked(files_.revoked);
    spdlog::info("{} certificates are revoked now", revoked_->size());
  });
  follow(context_stamps_, {files_.authority, files_.certificate, files_.key}, [&] {
    auto context = load_context(files_, revoked_.get());
    const Identity holder = identity_in(SSL_CTX_get0_certificate(context.get()));
    if (holder.name != identity_.name || holder.role != identity_.role ||
        holder.rack != identity_.rack) {
      throw Error(Error::kInvalid, "{} is for another name, role or rack",
                  files_.certificate.string());
    }
    context_ = std::move(context);
    identity_.serial = holder.serial;
    spdlog::info("loaded the new {}", files_.certificate.string());
  });
}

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
