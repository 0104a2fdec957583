// The part of network.h that needs no socket of its own: connections that many callers share.
#include "net/network.h"

namespace gangway::net {

Task<ConnectionPtr> Network::shared(std::string name, std::string address) {
  Shared& shared = shared_[{name, address}];
  if (shared.dialling) {
    co_await shared.dialled.wait();
  } else if (!shared.connection || !shared.connection->is_open()) {
    const auto redial = [&]() -> Task<> { shared.connection = co_await dial(name, address); };
    shared.dialling = true;
    shared.failure = co_await attempt(redial());
    shared.dialling = false;
    shared.dialled.notify();
  }
  if (shared.failure) throw Error(*shared.failure);
  co_return shared.connection;
}

void Network::hang_up(const std::string& name, const std::string& address, std::string reason) {
  const auto shared = shared_.find({name, address});
  if (shared != shared_.end() && shared->second.connection) {
    shared->second.connection->close(std::move(reason));
  }
}

}  // namespace gangway::net
