#include "ledger/server/watch_cache.h"

namespace gangway::ledger {
namespace {

constexpr std::string_view kRoot = "/gangway/";

// The coordinator's heartbeat is a change too, so a member that is silent for this long is cut off.
constexpr Duration kSilence = 1s;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

KeyPrefix::KeyPrefix(WatchCache& cache, std::string_view name)
    : prefix_(fmt::format("{}{}/", kRoot, name)) {
  GANGWAY_CHECK(!cache.started_);
  const bool is_new = cache.prefixes_.emplace(prefix_, this).second;
  GANGWAY_CHECK(is_new);
}

struct WatchCache::Barrier {
  std::optional<Revision> revision;
  std::optional<Error> failure;
  CondVar passed;
};

WatchCache::WatchCache(etcd::Client& etcd, Lineage& lineage) : etcd_(etcd), lineage_(lineage) {
  lineage.on_replaced = [this] {
    old_checksums_.forget();
    keep_only({}, 0);
  };
}

void WatchCache::start() {
  started_ = true;
  spawn("following the store", follow());
}

Task<> WatchCache::follow() {
  for (bool compacted = false;; co_await sleep(kRetryDelay)) {
    if (compacted || revision_ == 0) {
      const auto failure = co_await try_await(load());
      if (failure) spdlog::warn("loading the ledger: {}", failure->what());
      if (failure) continue;
    }
    const auto failure = co_await try_await(watch());
    spdlog::debug("watching the ledger: {}", failure->what());
    compacted = failure->kind() == Error::kNotFound;
  }
}

// Ends only by throwing. Another store may have come since the last watch ended, and etcd would
// hand over its changes without a word, so the lineage checks first.
Task<> WatchCache::watch() {
  const uint64_t own_era = lineage_.own_era();
  co_await lineage_.transact({});
  co_await etcd_.watch(revision_, kSilence, [&](const std::vector<etcd::Client::Change>& changes) {
    if (lineage_.own_era() != own_era) throw Error(Error::kUnknown, "the store was replaced");
    for (const etcd::Client::Change& change : changes) apply(change, /*is_next=*/true);
    revision_ = changes.back().entry.revision;
    changed_.notify();
  });
}

void WatchCache::keep_only(const absl::flat_hash_set<std::string_view>& keys, Revision revision) {
  for (const auto& [prefix, key_prefix] : prefixes_) {
    for (const std::string& name : key_prefix->names()) {
      if (!keys.contains(key_prefix->key(name))) key_prefix->unset(name);
    }
  }
  revision_ = revision;
  changed_.notify();
}

// Gathers it all before it changes anything, so that no reader sees a mixture of revisions.
Task<> WatchCache::load() {
  co_await lineage_.open();
  const uint64_t own_era = lineage_.own_era();
  std::vector<etcd::Client::Change> entries;
  const Revision revision = co_await etcd_.read_all([&](std::vector<etcd::Entry> page) {
    for (etcd::Entry& entry : page) entries.push_back({std::move(entry)});
  });
  co_await lineage_.transact({});
  if (lineage_.own_era() != own_era) throw Error(Error::kUnknown, "the store was replaced");
  absl::flat_hash_set<std::string_view> present;
  for (const etcd::Client::Change& change : entries) {
    apply(change, /*is_next=*/false);
    present.insert(change.entry.key);
  }
  keep_only(present, revision);
}

void WatchCache::apply(const etcd::Client::Change& change, bool is_next) {
  lineage_.observe(change.entry);
  old_checksums_.note(change);
  const std::string& key = change.entry.key;
  const size_t length = key.find('/', kRoot.size()) + 1;
  const auto key_prefix = prefixes_.find(std::string_view(key).substr(0, length));
  if (key_prefix == prefixes_.end()) return;
  if (change.removed) {
    key_prefix->second->unset(key.substr(length));
  } else {
    key_prefix->second->set(key.substr(length), change.entry.value, change.entry.revision, is_next);
  }
}

std::vector<std::string> WatchCache::unreadable_keys() const {
  std::vector<std::string> keys;
  for (const auto& [prefix, key_prefix] : prefixes_) {
    for (const std::string& name : key_prefix->unreadable_names()) keys.push_back(prefix + name);
  }
  return keys;
}

// A transaction that is already under way may have been ordered before the call, so the caller
// shares the next one.
Task<> WatchCache::catch_up() {
  const bool is_first = !next_barrier_;
  if (is_first) next_barrier_ = std::make_shared<Barrier>();
  const std::shared_ptr<Barrier> barrier = next_barrier_;
  if (is_first) {
    const Semaphore::Permit permit = co_await one_barrier_.acquire();
    next_barrier_.reset();
    const auto pass_barrier = [&]() -> Task<> {
      barrier->revision = (co_await lineage_.transact({})).revision;
    };
    barrier->failure = co_await try_await(pass_barrier());
    barrier->passed.notify();
  }
  co_await barrier->passed.until([&] { return barrier->revision || barrier->failure; });
  if (barrier->failure) throw Error(*barrier->failure);
  co_await reach(*barrier->revision);
}

Task<> WatchCache::reach(Revision revision) {
  const Time deadline = now() + etcd::Client::kTimeout;
  if (co_await changed_.until([&] { return revision_ >= revision; }, deadline)) co_return;
  throw Error(Error::kUnknown, "this control host has the ledger only up to revision {} of {}",
              revision_, revision);
}

}  // namespace gangway::ledger
