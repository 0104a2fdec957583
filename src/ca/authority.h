#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/identity.h"

namespace gangway::ca {

// The cluster's certificate authority: a directory that holds
//
//   ca.pem, ca.key        its own certificate and key
//   control-ca.pem, .key  an intermediate for control hosts alone: the only one that etcd trusts
//   revoked.pem           the revocation list of both
//   issued.txt            one line for each certificate: serial number, name
//   NAME.pem, NAME.key    the latest certificate of each name; a control host's has its chain
//
// Keys are ECDSA P-256 and certificates carry little else, because handshakes count against the
// cap. Every call blocks and throws Error.
class Authority {
 public:
  static constexpr int kDefaultDays = 825;

  // Makes a new one. Throws Error::kConflict if the directory holds one already.
  static Authority create(const Path& directory);
  explicit Authority(Path directory);

  // Good for both ends of a connection. `addresses` are the IP addresses or DNS names at which
  // etcd or a browser will look for the holder. Earlier certificates of that name stay valid.
  // With a `request` (PKCS #10, in PEM), it certifies the key of that, and writes and returns no
  // key. Nothing else is taken from the request.
  net::TlsFiles issue(const net::Identity& holder, const std::vector<std::string>& addresses = {},
                      int days = kDefaultDays, const std::optional<Path>& request = {}) const;

  // Throws what issue() would throw for these arguments, and changes nothing.
  static void check(const net::Identity& holder, const std::vector<std::string>& addresses);

  enum class Which { kAll, kSuperseded };  // kSuperseded spares the latest
  // Adds a name's certificates to the revocation list, and says how many were not on it yet.
  size_t revoke(const std::string& name, Which which = Which::kAll) const;
  // A name's serial numbers, oldest first. Throws Error::kNotFound if it has none.
  std::vector<uint64_t> serials_of(const std::string& name) const;

  Path revocation_list() const { return directory_ / "revoked.pem"; }

 private:
  struct Signer {
    std::shared_ptr<X509> certificate;
    std::shared_ptr<EVP_PKEY> key;
  };
  static Signer make_signer(const Path& directory, const std::string& name, const Signer* parent);
  static Signer load_signer(const Path& directory, const std::string& name);

  Path directory_;
  Signer root_;
  Signer control_;
};

}  // namespace gangway::ca
