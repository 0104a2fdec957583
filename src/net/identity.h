#pragma once

#include <openssl/types.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/units.h"

namespace gangway::net {

// Who a certificate says that its holder is: CN is the name, OU the role, and L a host's rack.
struct Identity {
  enum class Role { kHost, kControl, kAdmin, kViewer };  // "host", "control", "admin", "viewer"
  std::string name;
  Role role = Role::kViewer;
  std::string rack;
  std::string serial;  // the certificate's, by which it can be revoked
  // The intermediates above it, each as its own issuer's name and its serial number.
  std::vector<std::pair<std::string, std::string>> intermediates;
  int64_t expiry_unix_seconds = INT64_MAX;
};

std::string_view name_of(Identity::Role role);

struct TlsFiles {
  Path authority;    // the cluster's certificate authority
  Path certificate;  // this party's
  Path key;
  Path revoked;  // optional: a certificate revocation list
};

using Revocations =
    std::map<std::string, std::set<std::string>>;  // serial numbers, by the list's issuer

// This party's TLS 1.3 settings, for both ends of a connection. A peer must show a certificate
// from the authority, and not a revoked one. Loop only.
//
// It follows the files as they are replaced, within a second. Files that do not load, such as a new
// certificate whose key has not arrived yet, leave the old ones in force.
class Credentials {
 public:
  explicit Credentials(TlsFiles files);  // throws Error::kInvalid

  SSL_CTX* context();  // for new connections; SSL_new keeps it alive
  bool is_revoked(const Identity& peer);
  int64_t expiry_unix_seconds();
  void follow_files();  // those three do this by themselves
  const Identity& identity() const { return identity_; }
  const TlsFiles& files() const { return files_; }

 private:
  TlsFiles files_;
  Time last_look_ = now();
  // A stamp tells one version of some files from the next.
  struct Followed {
    std::string loaded;
    std::string reported;  // the last that failed to load
  };
  Followed context_stamps_;
  Followed revoked_stamps_;
  std::unique_ptr<Revocations> revoked_;  // contexts point to it
  std::shared_ptr<SSL_CTX> context_;
  Identity identity_;
};

// Of a session whose handshake is complete. Throws Error::kDenied if it names no known role.
Identity peer_identity(const SSL* session);

// The reason for this thread's last OpenSSL failure.
std::string tls_error();

}  // namespace gangway::net
