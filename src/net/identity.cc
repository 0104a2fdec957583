#include "net/identity.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/async.h"
#include "net/gcm_provider.h"
#include "net/revocation_lists.h"

namespace gangway::net {
namespace {

std::string subject_field(const X509* certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const X509_NAME_ENTRY* entry =
      X509_NAME_get_entry(subject, X509_NAME_get_index_by_NID(subject, field, -1));
  unsigned char* utf8 = nullptr;
  const int size =
      entry != nullptr ? ASN1_STRING_to_UTF8(&utf8, X509_NAME_ENTRY_get_data(entry)) : 0;
  std::string text(as_text({utf8, size_t(std::max(size, 0))}));
  OPENSSL_free(utf8);
  return text;
}

std::string bytes_of(const X509_NAME* name) {
  const unsigned char* bytes = nullptr;
  size_t size = 0;
  X509_NAME_get0_der(name, &bytes, &size);
  return std::string(as_text({bytes, size}));
}

std::string serial_in(const ASN1_INTEGER* number) {
  return std::string(as_text({ASN1_STRING_get0_data(number), size_t(ASN1_STRING_length(number))}));
}

int64_t expiry_of(const X509* certificate) {
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry);
  return timegm(&expiry);
}

// Fills in what may end a certificate's validity. `chain` leads from it to the root, or is null.
Identity validity_of(const X509* certificate, const STACK_OF(X509) * chain) {
  Identity identity{.serial = serial_in(X509_get0_serialNumber(certificate))};
  for (int i = 1; i + 1 < sk_X509_num(chain); ++i) {
    const X509* above = sk_X509_value(chain, i);
    identity.intermediates.emplace_back(bytes_of(X509_get_issuer_name(above)),
                                        serial_in(X509_get0_serialNumber(above)));
  }
  int64_t& expiry = identity.expiry_unix_seconds;
  expiry = expiry_of(certificate);
  for (int i = 1; i < sk_X509_num(chain); ++i)
    expiry = std::min(expiry, expiry_of(sk_X509_value(chain, i)));
  return identity;
}

Identity identity_in(const X509* certificate, const STACK_OF(X509) * chain = nullptr) {
  using enum Identity::Role;
  if (certificate == nullptr) throw Error(Error::kDenied, "the peer showed no certificate");
  Identity identity = validity_of(certificate, chain);
  identity.name = subject_field(certificate, NID_commonName);
  const std::string role = subject_field(certificate, NID_organizationalUnitName);
  for (const Identity::Role known : {kHost, kControl, kAdmin, kViewer}) {
    if (role != name_of(known)) continue;
    identity.role = known;
    if (known != kHost) return identity;
    identity.rack = subject_field(certificate, NID_localityName);
    if (!identity.rack.empty()) return identity;
    throw Error(Error::kDenied, "the certificate of host \"{}\" names no rack in its subject's L",
                identity.name);
  }
  throw Error(Error::kDenied, "the certificate of \"{}\" names no role; see gangway certs",
              identity.name);
}

// The files may also have certificates that are no part of the chain, such as replaced ones.
Identity own_identity(SSL_CTX* context) {
  X509* own = SSL_CTX_get0_certificate(context);
  STACK_OF(X509)* shown = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&shown));
  const std::shared_ptr<STACK_OF(X509)> chain(
      X509_build_chain(own, shown, SSL_CTX_get_cert_store(context), 1, nullptr, nullptr),
      [](auto* all) { sk_X509_pop_free(all, X509_free); });
  ERR_clear_error();  // a chain that leads to no root is for the peers to refuse
  return identity_in(own, chain.get());
}

// It leaves the name and the rack alone, since others refer to them.
void take_validity(Identity& identity, const Identity& renewed) {
  identity.serial = renewed.serial;
  identity.intermediates = renewed.intermediates;
  identity.expiry_unix_seconds = renewed.expiry_unix_seconds;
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

Revocations load_revoked(const Path& file) {
  Revocations revoked;
  if (file.empty()) return revoked;
  for (const auto& list : read_revocation_lists(file)) {
    std::set<std::string>& serials = revoked[bytes_of(X509_CRL_get_issuer(list.get()))];
    const auto* entries = X509_CRL_get_REVOKED(list.get());
    for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i) {
      serials.insert(serial_in(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i))));
    }
  }
  return revoked;
}

// Any list can revoke a holder, since the root's also serves for control hosts. An intermediate
// stands for many, so a number that is the same by chance must not revoke it.
bool includes(const Revocations& revoked, const Identity& holder) {
  return std::ranges::any_of(revoked, [&](const auto& list) {
    const auto is_listed = [&](const auto& above) {
      return above.first == list.first && list.second.contains(above.second);
    };
    return list.second.contains(holder.serial) ||
           std::ranges::any_of(holder.intermediates, is_listed);
  });
}

int verify_unrevoked(X509_STORE_CTX* chain, void* revoked) {
  if (X509_verify_cert(chain) != 1) return 0;
  const Identity holder =
      validity_of(X509_STORE_CTX_get0_cert(chain), X509_STORE_CTX_get0_chain(chain));
  if (!includes(*static_cast<const Revocations*>(revoked), holder)) return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_CERT_REVOKED);
  return 0;
}

std::shared_ptr<SSL_CTX> load_context(const TlsFiles& files, Revocations* revoked) {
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
      revoked_(std::make_unique<Revocations>(load_revoked(files_.revoked))),
      context_(load_context(files_, revoked_.get())),
      identity_(own_identity(context_.get())) {}

SSL_CTX* Credentials::context() {
  follow_files();
  return context_.get();
}

bool Credentials::is_revoked(const Identity& peer) {
  follow_files();
  return includes(*revoked_, peer);
}

int64_t Credentials::expiry_unix_seconds() {
  follow_files();
  // A renewed issuer in the same files may have taken the place of the one that has expired.
  if (identity_.expiry_unix_seconds < unix_ms() / 1000)
    take_validity(identity_, own_identity(context_.get()));
  return identity_.expiry_unix_seconds;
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
    Revocations loaded = load_revoked(files_.revoked);
    const size_t lists = loaded.size();
    loaded.merge(*revoked_);  // only an authority's own list takes its revocations back
    if (loaded.size() > lists) {
      spdlog::warn(
          "{} has lost an authority's list, which counts until this daemon restarts; put it back "
          "if that authority is still trusted",
          files_.revoked.string());
    }
    *revoked_ = std::move(loaded);
    size_t count = 0;
    for (const auto& [issuer, serials] : *revoked_) count += serials.size();
    spdlog::info("{} certificates are revoked now", count);
  });
  follow(context_stamps_, {files_.authority, files_.certificate, files_.key}, [&] {
    auto context = load_context(files_, revoked_.get());
    const Identity holder = own_identity(context.get());
    if (holder.name != identity_.name || holder.role != identity_.role ||
        holder.rack != identity_.rack) {
      throw Error(Error::kInvalid, "{} is for another name, role or rack",
                  files_.certificate.string());
    }
    context_ = std::move(context);
    take_validity(identity_, holder);
    spdlog::info("loaded the new {}", files_.certificate.string());
  });
}

Identity peer_identity(const SSL* session) {
  return identity_in(SSL_get0_peer_certificate(session), SSL_get0_verified_chain(session));
}

std::string tls_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "the connection ended";
}

}  // namespace gangway::net
