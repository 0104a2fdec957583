// What hosts with valid certificates may ask of the ledger. Each call is followed through to the
// store, and back into the cache and the coordinator's indexes. Every record must be readable, and
// must be one that the coordinator can act on.
//
// An input is a series of calls: a byte for the caller, one for the method, two for the length, and
// the request.
#include <sys/socket.h>

#include "base/json.h"
#include "ca/authority.h"
#include "control/state/records.h"
#include "etcd/gateway.h"
#include "fuzz/fuzzer.h"
#include "ledger/rules/proofs.h"
#include "ledger/rules/restarts.h"
#include "ledger/rules/uncommitted.h"
#include "ledger/server/service.h"
#include "net/tls_stream.h"

// ---- Stands in for etcd/client.cc: a store in memory, which answers at once.

struct gangway::net::HttpsStream {};  // never made

namespace gangway::etcd {
namespace {

struct Store {
  Revision revision = 1;
  std::map<std::string, Entry> entries;
  std::function<void(std::vector<Client::Change>)> watcher;
};
Store& store = *new Store;

}  // namespace

Gateway::~Gateway() = default;
Client::Client(net::Credentials&, const Members&) : watched_(0), hedge_(1, 0) {}
Client::~Client() = default;

Task<Outcome> Client::transact(Transaction transaction, Duration) {
  GANGWAY_CHECK(transaction.expect.size() <= Transaction::kMaxKeys);
  Outcome outcome{.succeeded = true, .revision = store.revision};
  for (const auto& [key, expected] : transaction.expect) {
    outcome.found[key] = store.entries.contains(key) ? store.entries[key] : Entry{key};
    outcome.succeeded &= outcome.found[key].revision == expected;
  }
  if (!outcome.succeeded || transaction.writes.empty()) co_return outcome;
  outcome.revision = ++store.revision;
  std::vector<Change> changes;
  for (const auto& [key, value] : transaction.writes) {
    changes.push_back({store.entries[key] = {key, value.value_or(""), store.revision}, !value});
    if (!value) store.entries.erase(key);
  }
  if (store.watcher) store.watcher(std::move(changes));
  co_return outcome;
}

Task<Revision> Client::read_all(std::function<void(std::vector<Entry>)> page) {
  for (const auto& [key, entry] : store.entries) page({entry});
  co_return store.revision;
}

Task<> Client::watch(Revision, Duration, std::function<void(std::vector<Change>)> changes) {
  store.watcher = std::move(changes);
  co_await sleep(24h * 365);
}

}  // namespace gangway::etcd

namespace gangway::fuzz {
namespace {

using proto::ChangeGuest;

constexpr uint64_t kInstance = 1;
constexpr uint64_t kMove = 2;
constexpr std::array kMethods{"ChangeGuest",     "ReportMoveStats", "RegisterHost", "CheckIn",
                              "ListAssignments", "CheckGang",       "GetVaultKey",  "ElectLeader",
                              "GetSavedDomain",  "Notices"};
enum Caller : char { kSource, kDestination, kMirror };
constexpr std::array kHosts{"s", "d", "m"};

proto::HostRecord record_of(size_t caller) {
  proto::HostRecord host;
  host.set_name(kHosts[caller]);
  host.set_rack(caller == kSource ? "r1" : "r2");
  host.set_boot_id("b");
  return host;
}

proto::DrainRecord open_drain() {
  proto::DrainRecord drain;
  drain.mutable_gang()->set_id("x");
  drain.add_places("r1");
  drain.set_order_key("key");
  drain.set_vault_key("key");
  return drain;
}

struct ControlHost {
  // Returns this end of a connection from that host.
  Task<net::ConnectionPtr> accept(proto::HostRecord host) {
    auto& theirs = *new net::Credentials(
        authority.issue({host.name(), net::Identity::Role::kHost, host.rack()}));
    std::array<int, 2> ends{};
    GANGWAY_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
    const auto socket = [](int end) {
      return asio::ip::tcp::socket(loop(), asio::ip::tcp::v4(), end);
    };
    net::TlsStream client(socket(ends[0]), theirs.context(), net::TlsStream::Side::kClient);
    auto server = std::make_unique<net::TlsStream>(socket(ends[1]), credentials.context(),
                                                   net::TlsStream::Side::kServer);
    TaskGroup both;
    both.start(client.handshake());
    both.start(server->handshake());
    co_await both.join();
    certificates.emplace_back(&theirs);
    co_return std::make_shared<net::Connection>(std::move(server), router, 1h);
  }

  // A guest runs on the source, and its rack is being drained.
  Task<> reset() {
    if (callers.empty()) {
      for (size_t i = 0; i < kHosts.size(); ++i) callers.push_back(co_await accept(record_of(i)));
      ledger.cache.start();
      co_await ledger.cache.catch_up();
    }
    etcd::Transaction wipe;
    for (const auto& [key, entry] : etcd::store.entries) {
      if (key != ledger::Lineage::kKey && !key.starts_with("/gangway/eras/")) wipe.writes[key];
    }
    co_await etcd.transact(wipe);
    etcd::Transaction fill;
    for (size_t i = 0; i < kHosts.size(); ++i) ledger.hosts.put(fill, kHosts[i], 0, record_of(i));
    ledger.drains.put(fill, "x", 0, open_drain());
    proto::GuestDefinition definition;
    definition.set_name("g");
    ledger::Effect guest = ledger::create(definition, record_of(kSource), kInstance);
    guest.guest->set_state(proto::GuestRecord::RUNNING);
    guest.guest->mutable_image()->add_hosts(kHosts[kSource]);
    ledger.stage(fill, "g", 0, guest);
    co_await etcd.transact(fill);
  }

  void check() const {
    GANGWAY_CHECK(ledger.cache.unreadable_keys().empty());
    for (const char* gang : {"", "x"}) {
      for (const std::string& name : records.moves_of(gang)) {
        GANGWAY_CHECK(ledger.moves.find(name)->gang() == gang);
        print_json(to_json(*ledger.moves.find(name)));
      }
    }
    const proto::GuestRecord* guest = ledger.guests.find("g");
    GANGWAY_CHECK(guest != nullptr && ledger.hosts.find(guest->owner()) != nullptr);
    GANGWAY_CHECK(!guest->has_move() || !guest->has_uncommitted());
    GANGWAY_CHECK(guest->ByteSizeLong() < 16 * kKiB);
    etcd::Transaction unsent;
    for (const ledger::Effect& effect :
         {ledger::begin_delete(*guest, 0), ledger::mark_failed(*guest, "", 0),
          ledger::prune_image(*guest, 0), ledger::place_image(*guest, {"d", "m"}),
          ledger::recover(*guest, record_of(kMirror), 3, ledger::Start::kReboot, 0)}) {
      try {
        records.stage(unsent, "g", 0, effect);
      } catch (const Error&) {
        GANGWAY_CHECK(!"the coordinator can no longer change the guest");
      }
    }
  }

  ca::Authority authority = ca::Authority::create(scratch() / "certs");
  net::Credentials credentials{authority.issue({"c", net::Identity::Role::kHost, "r0"})};
  std::vector<std::unique_ptr<net::Credentials>> certificates;
  etcd::Client etcd{credentials, {}};
  ledger::Ledger ledger{etcd};
  control::Records records{ledger};
  net::Router router{""};
  ledger::Service service{ledger, router};
  std::vector<net::ConnectionPtr> callers;
};

std::string call(Caller caller, const google::protobuf::MessageLite& request) {
  const auto method = std::ranges::find(kMethods, net::Router::method_of(request));
  const std::string body = request.SerializeAsString();
  return std::string{caller, static_cast<char>(method - kMethods.begin()),
                     static_cast<char>(body.size()), static_cast<char>(body.size() >> 8)} +
         body;
}

template <typename Message>
Message from_json(std::string_view json) {
  Message message;
  parse_json(json, message, UnknownFields::kRefuse);
  return message;
}

template <typename Request>
std::string call(Caller caller, const std::string& json) {
  return call(caller, from_json<Request>(json));
}

std::string open_and_hand_over(bool hand_over) {
  auto order = from_json<proto::MoveOrder>(
      R"({"id": 2, "gang": "x", "guest": "g", "source": "s", "destination": "d"})");
  ledger::sign_order(open_drain(), order);
  auto change = from_json<ChangeGuest>(
      R"({"guest": "g", "open": {"id": 2, "instance": 1, "gang": "x", "destination": "d"}})");
  change.mutable_open()->set_signature(order.signature());
  const std::string opening = call(kSource, change);
  if (!hand_over) return opening;
  change = from_json<ChangeGuest>(R"({"guest": "g", "hand_over": {"id": 2, "boot_id": "b", "image":
                 {"gang": "x", "wanted": ["d", "m"], "restorable": true}}})");
  change.mutable_hand_over()->mutable_image()->set_log(ledger::new_log_id("x", "d"));
  return opening + call(kDestination, change);
}

std::string open_a_domain() {
  auto change = from_json<ChangeGuest>(R"({"guest": "v", "open": {"id": 5, "instance": 4,
      "gang": "x", "destination": "d", "saved": "EAE=", "definition": {"name": "v",
      "memory_bytes": 4096, "libvirt": {"uuid": "00000000-0000-0000-0000-000000000000",
      "name": "v", "needs": ["file /"]}}}})");
  auto order = from_json<proto::MoveOrder>(
      R"({"id": 5, "gang": "x", "guest": "v", "source": "s", "destination": "d"})");
  order.set_uuid(change.open().definition().libvirt().uuid());
  ledger::sign_order(open_drain(), order);
  change.mutable_open()->set_signature(order.signature());
  return call(kSource, change);
}

// As deep as a request may nest. It is stored one level deeper.
std::string deeply_nested_stats() {
  ChangeGuest change;
  change.set_guest("g");
  change.mutable_checked()->set_id(kMove);
  proto::MoveStats& stats = *change.mutable_checked()->mutable_stats();
  auto* fields = proto::MoveStats::GetReflection()->MutableUnknownFields(&stats);
  for (int depth = 0; depth < 98; ++depth) fields = fields->AddGroup(1000);
  return call(kSource, change);
}

}  // namespace

std::vector<std::string> seeds() {
  const auto change = [](Caller caller, std::string_view json) {
    return call<ChangeGuest>(caller, fmt::format(R"({{"guest": "g", {}}})", json));
  };
  const std::string opened = open_and_hand_over(false);
  const std::string handed_over = open_and_hand_over(true);
  const std::string questions = call<proto::ListAssignments>(kMirror, R"({"gangs": ["y"]})") +
                                call<proto::CheckGang>(kMirror, R"({"gang": "x"})") +
                                call<proto::GetVaultKey>(kMirror, R"({"gang": "x"})");
  return {
      handed_over + change(kDestination, R"("synced": {"id": 2, "boot_id": "b", "hosts": ["d"]})") +
          change(kSource, R"("checked": {"id": 2, "stats": {"pause": {"stopped_us": 1}}})") +
          change(kSource, R"("replica_status": {"boot_id": "b"})") + questions,
      handed_over + change(kDestination, R"("image_lost": {"id": 2, "boot_id": "b"})") + questions,
      handed_over + change(kDestination, R"("report": {"what": "DIED", "instance": 2})"),
      handed_over + deeply_nested_stats(),
      open_a_domain() + call<proto::GetSavedDomain>(kDestination, R"({"guest": "v"})") +
          call<ChangeGuest>(kDestination,
                            R"({"guest": "v", "hand_over": {"id": 5, "boot_id": "b"}})") +
          call<ChangeGuest>(kDestination,
                            R"({"guest": "v", "report": {"what": "GIVEN_BACK", "instance": 5}})") +
          call<proto::ListAssignments>(kSource, "{}") +
          call<ChangeGuest>(kSource, R"({"guest": "v", "settled": {"move": 5}})"),
      opened + change(kDestination, R"("abort": {"id": 2, "reason": "é"})") +
          call<proto::ReportMoveStats>(kSource, R"({"id": 2, "stats": {"throttled": 0.5}})"),
      change(kSource, R"("abort": {"id": 2})") + opened + change(kMirror, R"("confirm": {})"),
      call<proto::RegisterHost>(kMirror, R"({"host": {"name": "m", "rack": "r2"}})") +
          call<proto::CheckIn>(kMirror, "{}") +
          call<proto::ElectLeader>(kMirror, R"({"action": "TAKE", "address": "a"})") +
          call<proto::ElectLeader>(kSource, R"({"action": "GIVE_NOTICE"})"),
  };
}

void try_input(Bytes input) {
  static auto& control = *new ControlHost;
  run([&]() -> Task<> {
    co_await control.reset();
    while (input.size() >= 4) {
      net::Call call{control.callers[input[0] % kHosts.size()]};
      const std::string method = kMethods[input[1] % kMethods.size()];
      const size_t size = std::min<size_t>(input[2] | input[3] << 8, input.size() - 4);
      const std::string body(as_text(input.subspan(4, size)));
      input = input.subspan(4 + size);
      try {
        co_await control.router.dispatch(method, body, call);
      } catch (const Error& refusal) {
        // The check before a write is the last defence, and no request should get that far.
        GANGWAY_CHECK(!std::string_view(refusal.what()).ends_with("would be unreadable"));
      }
      control.check();
    }
  });
}

}  // namespace gangway::fuzz
