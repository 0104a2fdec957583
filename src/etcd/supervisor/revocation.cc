#include "etcd/supervisor/revocation.h"

#include <spdlog/spdlog.h>

#include "etcd/supervisor/member.h"
#include "net/https.h"

namespace gangway::etcd {
namespace {

constexpr Duration kLookEvery = 3s;
constexpr Duration kHandshakeTimeout = 3s;
constexpr Duration kComplaintInterval = 1min;

// Calls the member as the others' etcds do. etcd reads its certificate for each connection, so one
// that has been rotated is never seen here.
Task<bool> shows_revoked_certificate(net::Credentials& credentials, std::string address) {
  net::HttpsStream link(asio::ip::tcp::socket(loop()), credentials);
  link.allow(kHandshakeTimeout);
  try {
    co_await link.connect(address_of(address, Port::kPeers));
  } catch (const std::exception&) {
    co_return SSL_get_verify_result(link.tls.native_handle()) == X509_V_ERR_CERT_REVOKED;
  }
  co_return false;
}

}  // namespace

Task<> remove_revoked_members(const SupervisorSettings& settings, net::Credentials& credentials,
                              net::Network& network, Membership& membership) {
  if (settings.tls.revoked.empty()) co_return;
  for (Time next_complaint;;) {
    co_await sleep(kLookEvery);
    if (!credentials.has_revoked_any()) continue;
    const PeerStates peers = co_await poll_peers(network, settings.members);
    if (!peers.contains(settings.name) || !peers.at(settings.name).serving()) continue;
    for (const auto& [name, address] : settings.members) {
      // A supervisor that has answered has a valid certificate, and its member has the same.
      if (peers.contains(name)) continue;
      if (!co_await shows_revoked_certificate(credentials, address)) continue;
      PeerStates latest = co_await poll_peers(network, settings.members);
      // One that was revoked with it may not have lost its connections yet.
      for (const auto& [other, at] : settings.members) {
        if (latest.contains(other) && co_await shows_revoked_certificate(credentials, at))
          latest.erase(other);
      }
      const auto error = co_await try_await(membership.remove_revoked(name, latest));
      if (!error || now() < next_complaint) continue;
      spdlog::warn("{} has a revoked certificate, but is still a member of the store: {}", name,
                   error->what());
      next_complaint = now() + kComplaintInterval;
    }
  }
}

}  // namespace gangway::etcd
