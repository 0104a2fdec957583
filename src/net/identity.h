#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/file.h"

namespace gangway::net {

// Who a certificate says that its holder is: CN is the name, OU the role, and L a host's rack.
struct Identity {
  enum class Role { kHost, kControl, kAdmin, kViewer };  // "host", "control", "admin", "viewer"
  std::string name;
  Role role = Role::kViewer;
  std::string rack;
};

std::string_view name_of(Identity::Role role);

struct TlsFiles {
  Path authority;    // the cluster's certificate authority
  Path certificate;  // this party's
  Path key;
  Path revoked;  // optional: a certificate revocation list
};

// This party's TLS 1.3 settings, for both ends of a connection. A peer must show a certificate
// from the authority. Loop only.
class Credentials {
 public:
  explicit Credentials(TlsFiles files);  // throws Error::kInvalid

  // For new connections; SSL_new keeps it alive. Follows the files as they are replaced.
  SSL_CTX* context();
  const Identity& identity() const { return identity_; }
  const TlsFiles& files() const { return files_; }

 private:
  TlsFiles files_;
  std::shared_ptr<SSL_CTX> context_;
  Identity identity_;
};

// Of a session whose handshake is complete. Throws Error::kDenied if it names no known role.
Identity peer_identity(const SSL* session);

// The reason for this thread's last OpenSSL failure.
std::string tls_error();

}  // namespace gangway::net
