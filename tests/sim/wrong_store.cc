#include "sim/wrong_store.h"

#include <spdlog/spdlog.h>

#include "proto/ledger.pb.h"
#include "sim/cluster.h"
#include "sim/fakes/disk.h"

namespace gangway::sim {
namespace {

constexpr Duration kExchange = 3s;            // etcd is down for that long
constexpr Duration kUntilAllHaveAsked = 12s;  // two check-ins, and the saving of a mark

// Every log of every vault, and every guest's directory.
std::set<Path> belongings() {
  std::set<Path> paths;
  for (const Machine& machine : world().machines) {
    if (machine.rack.empty() || !machine.powered) continue;
    for (const Path& folder : {machine.data_dir() / "vault", machine.run_dir()}) {
      for (const auto& entry : std::filesystem::directory_iterator(folder)) paths.insert(entry);
    }
  }
  return paths;
}

}  // namespace

void WrongStore::take_backup() {
  backup_ = the_store();
  world().run_for(kUntilAllHaveAsked);
}

Duration WrongStore::serve_for(Duration length) {
  const bool empty = !backup_ || world().one_in(2);
  spdlog::info("FAULT: the store is {}, for {}", empty ? "empty" : "older",
               format_duration(length));
  note(empty ? "fault: an empty store" : "fault: an older store");
  auto* wrong = empty ? new Store : new Store(*backup_);
  const auto taken_up = std::make_shared<bool>(false);
  wrong->observer = [taken_up](const std::string& key, const auto&, const auto&) {
    *taken_up |= key == "/gangway/history";
    if (key.starts_with("/gangway/disputes/")) note("a host disputed the store");
  };
  serving_store() = nullptr;
  world().after(kExchange, nullptr, [wrong] { serving_store() = wrong; });
  // Once control hosts have taken it up, their writes take its revision past every host's mark.
  world().after(kExchange + length / 2, nullptr, [wrong, taken_up] {
    if (!*taken_up) return;
    for (int i = 0; i < 50 || wrong->revision < the_store().revision; ++i) {
      wrong->apply({.writes = {{"filler", ""}}});
    }
  });
  world().after(kExchange + length, nullptr, [] { serving_store() = nullptr; });
  world().after(2 * kExchange + length, nullptr, [] { serving_store() = &the_store(); });
  return 2 * kExchange + length;
}

void WrongStore::serve_and_audit(uint64_t default_cap, Machine* wiped) {
  world().run_for(kUntilAllHaveAsked);
  serve_for(2 * kUntilAllHaveAsked + 1s);
  if (wiped != nullptr) {
    spdlog::info("FAULT: {} comes back with an empty disk", wiped->name);
    note("fault: a host without a mark met a wrong store");
    cut_power(*wiped);
    wipe_disk(*wiped);
    restore_power(*wiped);
    start_daemon(*wiped, default_cap);
  }
  world().run_for(kExchange / 2);
  const std::set<Path> before = belongings();
  world().run_for(kExchange / 2 + world().between(0s, kUntilAllHaveAsked));
  std::set<const Machine*> without_mark{wiped};
  for (Machine& machine : world().machines) {
    if (!world().one_in(3)) continue;
    if (machine.disk_fault == Machine::kDead) without_mark.insert(&machine);
    kill_daemon(machine);
    start_daemon(machine, default_cap);
  }
  world().run_for(kUntilAllHaveAsked);

  require(belongings() == before, "a wrong store made a host start, end or delete something");
  const auto disputes = serving_store()->all<proto::DisputeRecord>("disputes");
  for (const Machine& machine : world().machines) {
    require(machine.rack.empty() || !machine.powered || without_mark.contains(&machine) ||
                disputes.contains(machine.name),
            "{} does not say that the store is wrong", machine.name);
  }
  world().run_until([] { return serving_store() == &the_store(); }, 1h);
  world().run_for(kUntilAllHaveAsked);
  require(the_store().all<proto::DisputeRecord>("disputes").empty(),
          "a host disputes the real store");
}

}  // namespace gangway::sim
