// The part of network.h that needs no socket of its own: connections that many callers share.
#include "net/network.h"

namespace gangway::net {

Task<ConnectionPtr> Network::shared(std::string name, std::string address) {
  Shared& shared = shared_[{name, address}];
  if (!shared.dialling && (!shared.connection || !shared.connection->is_open())) {
    shared.dialling = true;
    // In the background, so that disconnect_shared() can release the first caller too.
    spawn("dialling", [this, &shared, name, address]() -> Task<> {
      shared.failure = co_await try_await(dial(name, address), shared.connection);
      shared.dialling = false;
      shared.dialled.notify();
    });
  }
  if (shared.dialling) co_await shared.dialled.wait();
  if (shared.failure) throw Error(*shared.failure);
  co_return shared.connection;
}

void Network::disconnect_shared(const std::string& name, const std::string& address,
                                std::string reason) {
  const auto found = shared_.find({name, address});
  if (found == shared_.end()) return;
  Shared& shared = found->second;
  if (shared.dialling) {
    shared.failure = Error(Error::kUnknown, "connecting to {} at {}: {}", name, address, reason);
    shared.dialled.notify();
  } else if (shared.connection) {
    shared.connection->close(std::move(reason));
  }
}

void Network::abandon_shared_calls(const std::string& name, const std::string& address,
                                   const std::string& reason) {
  const auto found = shared_.find({name, address});
  if (found != shared_.end() && found->second.connection)
    found->second.connection->abandon_calls(reason);
}

}  // namespace gangway::net
