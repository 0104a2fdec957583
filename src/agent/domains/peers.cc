#include "agent/domains/peers.h"

#include <spdlog/spdlog.h>

#include "base/absent.h"
#include "base/lists.h"
#include "ledger/rules/vault_keys.h"
#include "page/digest.h"

namespace gangway::agent {
namespace {

constexpr Duration kFollowInterval = 2s;
constexpr Duration kRefreshInterval = 1h;  // the ledger's digest of its hosts has no addresses
constexpr Duration kPeerTimeout = 4s;
constexpr size_t kPeersAtOnce = 64;

uint64_t token_of(const std::string& uuid, const std::string& host) {
  return load<uint64_t>(as_bytes(ledger::hmac(uuid, "is on " + host)).data());
}

uint64_t digest_of(const proto::Peers& peers) {
  std::string names;
  for (const proto::Peers::Host& host : peers.hosts()) names += host.name() + ' ';
  return page::hash_text(names);
}

}  // namespace

// A list that cannot be read counts as none, with which every domain is UNKNOWN.
Peers::Peers(net::Network& network, ledger::Client& ledger, Libvirt& libvirt, Path file)
    : network_(network), ledger_(ledger), libvirt_(libvirt), file_(std::move(file)) {
  try {
    if (!peers_.ParseFromString(read_or_absent(file_).value_or(""))) peers_.Clear();
  } catch (const Error& error) {
    spdlog::warn("reading the list of hosts: {}", error.what());
  }
}

Task<> Peers::follow() {
  std::optional<uint64_t> fetched_for;
  for (Time fetched_at = now();; co_await sleep(kFollowInterval)) {
    const uint64_t hosts = ledger_.mark().hosts();
    if (fetched_for == hosts && now() < fetched_at + kRefreshInterval) continue;
    if (co_await try_await(fetch())) continue;
    fetched_for = hosts;
    fetched_at = now();
  }
}

Task<> Peers::fetch() {
  const proto::Peers peers = co_await ledger_.list_peers();
  const std::string bytes = peers.SerializeAsString();
  if (bytes == peers_.SerializeAsString()) co_return;
  co_await blocking().run([&] { replace_file(file_, bytes); });
  peers_ = peers;
  silent_.reset();
}

Task<proto::PeerAnswer> Peers::ask_one(proto::Peers::Host peer, Time deadline) {
  if (now() >= deadline) throw Error(Error::kUnknown, "there is no time left");
  deadline = std::min(deadline, now() + kPeerTimeout);
  proto::AskPeer question;
  question.set_peers(digest_of(peers_));
  const auto connection = co_await network_.dial(peer.name(), peer.address(), deadline - now());
  proto::PeerAnswer answer;
  const auto error = co_await try_await(
      connection->call<proto::PeerAnswer>(question, std::max<Duration>(deadline - now(), 1ms)),
      answer);
  connection->close("it has been asked");
  if (error) throw Error(*error);
  co_return answer;
}

Task<Objections> Peers::ask(std::vector<std::string> uuids, Time deadline) {
  Objections objections;
  std::set<std::string> known{network_.identity().name};
  std::vector<proto::Peers::Host> others;
  for (const proto::Peers::Host& host : peers_.hosts()) {
    if (known.insert(host.name()).second) others.push_back(host);
  }
  // Many hosts may be waiting for one. They must not ask all others again and again meanwhile.
  if (silent_ && co_await try_await(ask_one(*silent_, deadline))) others.clear();
  // A host may have joined while this one was off. Only those that keep a list can tell.
  bool has_witness = false, is_complete = true;
  co_await for_each_index(others.size(), kPeersAtOnce, [&](size_t i) -> Task<> {
    proto::PeerAnswer answer;
    if (const auto error = co_await try_await(ask_one(others[i], deadline), answer)) {
      if (std::exchange(is_complete, false))
        spdlog::info("asking {} which domains it has: {}", others[i].name(), error->what());
      if (now() < deadline) silent_ = others[i];
      co_return;
    }
    has_witness |= answer.has_peers();
    is_complete &=
        std::ranges::all_of(answer.peers(), [&](auto& of) { return known.contains(of); });
    for (const std::string& uuid : uuids) {
      const uint64_t token = token_of(uuid, others[i].name());
      if (has(answer.stopped(), token)) objections.try_emplace(uuid, proto::Objection::UNKNOWN);
      if (has(answer.running(), token)) objections[uuid] = proto::Objection::RUNS;
    }
  });
  if (has_witness && is_complete) co_return objections;
  for (const std::string& uuid : uuids) objections.try_emplace(uuid, proto::Objection::UNKNOWN);
  co_return objections;
}

Task<proto::PeerAnswer> Peers::answer(proto::AskPeer question) {
  const Time asked = now();
  const Semaphore::Permit turn = co_await one_look_.acquire();
  if (looked_at_ <= asked) {  // all who have asked during one look share the next
    const Time began = now();
    const auto domains =
        co_await libvirt_.peek([](guest::DomainHost& host) { return host.domains_in_files(); });
    own_domains_.Clear();
    for (const auto& [uuid, runs] : domains) {
      (runs ? own_domains_.mutable_running() : own_domains_.mutable_stopped())
          ->Add(token_of(uuid, network_.identity().name));
    }
    looked_at_ = began;
  }
  proto::PeerAnswer answer = own_domains_;
  answer.set_has_peers(!peers_.hosts().empty());
  if (question.peers() == digest_of(peers_)) co_return answer;
  for (const proto::Peers::Host& host : peers_.hosts()) answer.add_peers(host.name());
  co_return answer;
}

}  // namespace gangway::agent
