// Stands in for etcd/client.cc.
#include <nlohmann/json.hpp>

#include "sim/fakes/store.h"

#include "etcd/gateway.h"

namespace gangway::sim {

Store& the_store() {
  static auto* store = new Store;
  return *store;
}

Store*& serving_store() {
  static Store* store = &the_store();
  return store;
}

static auto& watchers = *new std::map<Process*, CondVar>;

static void wake_watchers() {
  for (auto& [process, signal] : watchers) {
    world().after(world().delay(1ms, 2s), process, [&signal] { signal.notify(); });
  }
}

etcd::Entry Store::served(etcd::Entry entry) const {
  if (damaged.contains(entry.key)) entry.value = "\xff\xff\xff";
  return entry;
}

void Store::damage(const std::string& key) {
  damaged.insert(key);
  entries.at(key).revision = ++revision;
  history.push_back({served(entries.at(key)), false});
  wake_watchers();
}

void Store::repair(const std::string& key) {
  if (damaged.erase(key) == 0) return;
  entries.at(key).revision = ++revision;
  history.push_back({entries.at(key), false});
  wake_watchers();
}

etcd::Outcome Store::apply(const etcd::Transaction& transaction) {
  require(std::max(transaction.expect.size(), transaction.writes.size()) <= transaction.kMaxKeys,
          "a transaction has too many keys");
  etcd::Outcome outcome{.succeeded = true, .revision = revision};
  for (const auto& [key, expected] : transaction.expect) {
    outcome.found[key] = entries.contains(key) ? served(entries[key]) : etcd::Entry{key};
    outcome.succeeded &= outcome.found[key].revision == expected;
  }
  for (const auto& [key, least] : transaction.expect_at_least) {
    outcome.found[key] = entries.contains(key) ? served(entries[key]) : etcd::Entry{key};
    outcome.succeeded &= outcome.found[key].revision >= least;
  }
  if (!outcome.succeeded) return outcome;
  for (const auto& [key, value] : transaction.writes) {
    if (!value && !entries.contains(key)) continue;
    damaged.erase(key);
    if (value) observer(key, entries[key].value, *value);
    history.push_back({entries[key] = {key, value.value_or(""), revision + 1}, !value});
    if (!value) entries.erase(key);
  }
  if (!history.empty()) revision = history.back().entry.revision;
  wake_watchers();
  return {.succeeded = true, .revision = revision};
}

}  // namespace gangway::sim

struct gangway::net::HttpsStream {};  // never made

namespace gangway::etcd {
namespace {

using sim::serving_store;
using sim::the_store;
using sim::world;

constexpr Duration kTryAgain = 250ms;

bool in_touch(const sim::Machine& machine) {
  return serving_store() != nullptr && the_store().has_majority && machine.side == 0 &&
         !machine.mute;
}

struct Request {
  Transaction transaction;
  sim::Process* caller = world().current;
  sim::Store* store = serving_store();  // no other ever sees it
  std::optional<Outcome> outcome;
  bool abandoned = false;
  CondVar answered;
};

void deliver(const std::shared_ptr<Request>& request) {
  if (request->store != serving_store()) return;
  if (!in_touch(request->caller->machine)) {
    // It may have reached a log, and be committed when a majority is back.
    if (!world().one_in(8)) world().after(kTryAgain, nullptr, [=] { deliver(request); });
    return;
  }
  const Outcome outcome = request->store->apply(request->transaction);
  if (outcome.succeeded && !request->transaction.writes.empty() &&
      (request->abandoned || request->caller->dead)) {
    sim::note("a transaction took effect after its caller had gone");
  }
  world().after(world().delay(1ms, 2s), request->caller, [=] {
    if (!request->outcome) request->outcome = outcome;
    request->answered.notify();
  });
}

}  // namespace

Gateway::~Gateway() = default;

Client::Client(net::Credentials&, const Members&) : watched_(0), hedge_(1, 0) {}
Client::~Client() = default;

Task<Outcome> Client::transact(Transaction transaction, Duration timeout) {
  const auto request = std::make_shared<Request>(std::move(transaction));
  for (const Time deadline = now() + timeout; now() < deadline;) {
    world().after(world().delay(2ms, 5s), nullptr, [=] { deliver(request); });
    co_await request->answered.wait(std::min(deadline, now() + kTryAgain));
    if (request->outcome) co_return *request->outcome;
  }
  request->abandoned = true;
  throw Error(Error::kUnknown, "the store did not answer");
}

Task<Revision> Client::read_all(std::function<void(std::vector<Entry>)> page) {
  const sim::Store* store = serving_store();
  co_await transact({});
  std::vector<Entry> entries;
  for (const auto& [key, entry] : store->entries) entries.push_back(store->served(entry));
  page(std::move(entries));
  co_return store->revision;
}

Task<> Client::watch(Revision after, Duration silence,
                     std::function<void(std::vector<Change>)> changes) {
  CondVar& written = sim::watchers[world().current];
  const sim::Store* store = serving_store();
  for (Time deadline = now() + silence; now() < deadline; co_await written.wait(deadline)) {
    if (store != serving_store()) break;
    if (!in_touch(world().current->machine) || after >= store->revision) continue;
    if (after + 1 < store->compacted) {
      sim::note("a cache was loaded again after a compaction");
      throw Error(Error::kNotFound, "compacted");
    }
    const auto is_old = [&](const Change& change) { return change.entry.revision <= after; };
    changes({std::ranges::partition_point(store->history, is_old), store->history.end()});
    after = store->revision;
    deadline = now() + silence;
  }
  throw Error(Error::kUnknown, "the store was silent");
}

Task<nlohmann::json> Client::call(std::string, std::string, Duration) {
  co_return nlohmann::json::object();
}
bool Client::is_revoked(const std::string&) const { return false; }
Task<std::vector<Client::MemberHealth>> Client::health() { co_return std::vector<MemberHealth>(); }
Task<std::vector<Client::MemberHealth>> Client::roll_call() { return health(); }

}  // namespace gangway::etcd
