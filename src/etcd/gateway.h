#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "base/async.h"
#include "net/identity.h"

namespace gangway::net {
struct HttpsStream;
}

namespace gangway::etcd {

using Json = nlohmann::json;

// JSON over HTTPS to one address of one etcd member. Loop only.
//
// Throws Error::kInvalid if etcd finds a request malformed, Error::kNotFound if it asks for a
// compacted revision, and otherwise Error::kUnknown.
class Gateway {
 public:
  Gateway(net::Credentials& credentials, std::string name, std::string address);
  ~Gateway();

  // Is told of each piece of a reply. No more is read until it returns.
  using Pace = std::function<Task<>(size_t bytes)>;

  // POSTs the request, or GETs if that is empty.
  Task<Json> call(std::string path, std::string request, Time deadline, Pace pace = nullptr);
  // For a reply that is an endless series of lines. Ends only by throwing.
  Task<> stream(std::string path, std::string request, Duration silence,
                std::function<void(const Json&)> line, Pace pace);

  // Closes the connections that a burst of calls has left behind. Each holds over 100 kB.
  void close_idle();

  const std::string& name() const { return name_; }
  const std::string& address() const { return address_; }
  // Whether the certificate is revoked that it showed at the last attempt to connect.
  bool is_revoked() const { return is_revoked_ || credentials_.is_revoked(last_peer_); }

 private:
  using Link = net::HttpsStream;
  static constexpr size_t kMaxLinks = 64;

  Task<std::unique_ptr<Link>> connect(Time deadline);
  Error failure(const std::exception& cause) const;

  net::Credentials& credentials_;
  const std::string name_;
  const std::string address_;
  bool is_revoked_ = false;
  net::Identity last_peer_;
  Semaphore links_{kMaxLinks};
  struct Idle {
    std::unique_ptr<Link> link;
    Time since;
  };
  std::vector<Idle> idle_;  // the latest last
};

// The gateway writes 64-bit integers as text, and leaves out those that are zero.
uint64_t number_in(const Json& object, const char* field);

}  // namespace gangway::etcd
