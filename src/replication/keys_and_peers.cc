#include "replication/keys_and_peers.h"

#include "ledger/rules/vault_keys.h"

namespace gangway::replication {
namespace {

struct ConnectedPeer : Log::Peer {
  bool is_connected() const override { return connection->is_open(); }
  const std::string& host() const override { return connection->peer().name; }
  Task<Buffer> fetch(const Log& log, Extent extent) override {
    proto::GetFrame request;
    request.set_gang(log.gang());
    request.set_log(log.id());
    request.set_extent(extent.bits);
    co_return (co_await connection->call_with<proto::Done>(request, {})).payload;
  }

  net::ConnectionPtr connection;  // which owns this object until it closes
};

}  // namespace

Task<> unlock(Vault& vault, ledger::Client& ledger, const std::string& gang) {
  return vault.unlock(gang, [&ledger, gang]() -> Task<Vault::Secrets> {
    co_return std::bind_front(ledger::derive_log_key, co_await ledger.vault_key(gang));
  });
}

void add_peer(Log& log, const net::ConnectionPtr& connection) {
  if (!connection->is_open()) return;
  auto& peer = connection->state<std::shared_ptr<ConnectedPeer>>();
  if (!peer) (peer = std::make_shared<ConnectedPeer>())->connection = connection;
  log.add_peer(peer);
}

}  // namespace gangway::replication
