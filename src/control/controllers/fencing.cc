#include "control/controllers/fencing.h"

#include "base/command.h"
#include "base/pool.h"

namespace gangway::control {
namespace {

constexpr int kPowerIsOff = 2;  // as fence-agents' status action exits
constexpr Duration kProbeTimeout = 20s;
constexpr Duration kPauseStep = 250ms;
constexpr Duration kMaxPause = 5s;
constexpr Duration kAnswerLife = 2 * kMaxPause;
constexpr size_t kMaxWitnesses = 3;
// A restart or an upgrade of a daemon is over by then.
constexpr Duration kUnattendedAfter = 5min;

}  // namespace

Task<Power> ask_power_probe(const Settings& settings, std::string host) {
  auto command = settings.power_probe;
  command.push_back(std::move(host));
  const CommandResult result =
      co_await blocking().run([&] { return run_command(command, {}, kProbeTimeout); });
  if (!result.status) spdlog::error("the power probe {} failed: {}", command[0], result.output);
  if (result.status == 0) co_return Power::kOn;
  co_return result.status == kPowerIsOff ? Power::kOff : Power::kUnknown;
}

const proto::PowerRecord& Fencing::power_of(const std::string& host,
                                            const std::string& boot_id) const {
  const auto* power = cluster_.ledger.power.find(host);
  return power != nullptr && power->boot_id() == boot_id ? *power
                                                         : proto::PowerRecord::default_instance();
}

std::string Fencing::evidence(const std::string& host, const std::string& boot_id) const {
  const auto* record = cluster_.ledger.hosts.find(host);
  if (record == nullptr) return "";
  if (record->boot_id() != boot_id) return host + " has rebooted";
  return cluster_.racks.unreachable(host) ? power_of(host, boot_id).evidence() : "";
}

void Fencing::probe(const std::string& host) {
  if (cluster_.settings.power_probe.empty() || now() < probing_[host].next) return;
  probing_[host].next = Time::max();
  probing_[host].asked = now();
  cluster_.term.start("probing " + host, [this, host]() -> Task<> {
    const auto error = co_await try_await(find_power(host));
    Probing& probing = probing_[host];
    probing.pause = std::min(probing.pause + kPauseStep, kMaxPause);
    probing.next = now() + probing.pause;
    if (error) throw Error(*error);
  });
}

// Asks the probe, and returns once the store has what it said.
Task<Power> Fencing::find_power(std::string host) {
  const auto permit = co_await probes_.acquire();
  const auto* record = cluster_.ledger.hosts.find(host);
  if (cluster_.term.over() || record == nullptr) co_return Power::kUnknown;
  const std::string boot_id = record->boot_id();
  const etcd::Revision before = cluster_.ledger.power.revision(host);
  Power power = co_await ask_power_probe(cluster_.settings, host);
  if (power == Power::kOff && !co_await can_say_on(host)) power = Power::kUnknown;
  probing_[host].answered = now();
  probing_[host].power = power;
  co_await note_power(host, boot_id, before, power);
  co_return power;
}

// A broken script exits with 2 as well: Python does for a missing file, and sh for a syntax error.
Task<bool> Fencing::can_say_on(std::string host) {
  std::vector<std::string> witnesses;
  for (const auto& [name, stored] : cluster_.ledger.hosts.all()) {
    if (name != host) witnesses.push_back(name);
  }
  if (witnesses.empty()) co_return false;
  // Not always the same few, whose own probes may be broken.
  std::ranges::rotate(witnesses, witnesses.begin() + random_id() % witnesses.size());
  std::ranges::stable_partition(witnesses, [&](auto& name) { return cluster_.racks.live(name); });
  witnesses.resize(std::min(witnesses.size(), kMaxWitnesses));
  for (const std::string& witness : witnesses) {
    if (co_await ask_power_probe(cluster_.settings, witness) == Power::kOn) co_return true;
  }
  spdlog::error(
      "the power probe says that {} is off, but is not believed: it says \"on\" for none of {}",
      host, listed(witnesses));
  co_return false;
}

// `before` is the record's revision when the probe began. What has been written since is newer.
Task<> Fencing::note_power(std::string host, std::string boot_id, etcd::Revision before,
                           Power power) {
  co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    const auto* record = cluster_.ledger.hosts.find(host);
    if (record == nullptr || record->boot_id() != boot_id || !cluster_.racks.unreachable(host) ||
        cluster_.ledger.power.revision(host) != before) {
      return {};
    }
    proto::PowerRecord known = power_of(host, boot_id);
    const bool was_off = !known.evidence().empty() && !known.lapsed();
    const bool is_long_silent = now() > cluster_.racks.health(host).since + kUnattendedAfter;
    if (power == Power::kOff && !was_off) {
      known.set_evidence(fmt::format("the power probe found {} off", host));
      known.clear_by_administrator();
      known.clear_lapsed();
    } else if (power == Power::kOn && was_off) {
      known.set_lapsed(true);
    } else if (power == Power::kOn && is_long_silent && !known.unattended()) {
      known.set_unattended(true);
    } else {
      return {};
    }
    known.set_boot_id(boot_id);
    cluster_.ledger.power.put(transaction, host, before, known);
    return {};
  });
}

bool Fencing::is_off_given(const std::string& host, std::optional<Power> probed) const {
  const auto* record = cluster_.ledger.hosts.find(host);
  if (record == nullptr || !cluster_.racks.unreachable(host) || !probed) return false;
  const proto::PowerRecord& known = power_of(host, record->boot_id());
  if (known.evidence().empty() || known.lapsed()) return false;
  return probed == Power::kOff || (probed == Power::kUnknown && known.by_administrator());
}

bool Fencing::is_known_off(const std::string& host) {
  if (!cluster_.racks.unreachable(host)) return false;
  if (cluster_.settings.power_probe.empty()) return is_off_given(host, Power::kUnknown);
  probe(host);
  const Probing& probing = probing_[host];
  // An answer lasts until the next, if that was asked for in time. Otherwise many hosts with slow
  // probes would never all be known to be off at once.
  const Time needed_until = probing.next == Time::max() ? probing.asked : now();
  return needed_until < probing.answered + kAnswerLife && is_off_given(host, probing.power);
}

Task<bool> Fencing::is_off_now(std::string host) {
  if (!cluster_.racks.unreachable(host)) co_return false;
  Power power = Power::kUnknown;
  if (!cluster_.settings.power_probe.empty() && co_await try_await(find_power(host), power))
    co_return false;
  co_return !cluster_.term.over() && is_off_given(host, power);
}

Task<> Fencing::confirm_off(std::string host, std::string boot_id, std::string actor) {
  co_await cluster_.term.change([&](etcd::Transaction& transaction) {
    const auto* record = cluster_.ledger.hosts.find(host);
    if (record == nullptr || record->boot_id() != boot_id)
      throw Error(Error::kConflict, "{} is not off: it has just registered again", host);
    proto::PowerRecord known = power_of(host, boot_id);
    known.set_boot_id(boot_id);
    known.set_evidence(fmt::format("{} confirmed that {} is off", actor, host));
    known.set_by_administrator(true);
    known.clear_lapsed();
    cluster_.ledger.power.put(transaction, host, cluster_.ledger.power.revision(host), known);
    return Event{actor, "confirm-off", host, "", "has no power"};
  });
}

// The host is heard from in the very boot that was said to have ended, or to be unattended.
Task<> Fencing::withdraw_false_proof(std::string host) {
  const auto withdraw = [&]() -> Task<> {
    co_await cluster_.ledger.cache.catch_up();  // it registers a new boot before it is heard from
    co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      const auto* record = cluster_.ledger.hosts.find(host);
      if (record != nullptr && !power_of(host, record->boot_id()).boot_id().empty())
        cluster_.ledger.power.erase(transaction, host, cluster_.ledger.power.revision(host));
      return {};
    });
  };
  while (!cluster_.term.over() && cluster_.racks.live(host) && co_await try_await(withdraw()))
    co_await sleep(kPauseStep);
}

void Fencing::step(const Changes& changes) {
  for (const auto& host : changes.hosts) {
    if (!cluster_.racks.live(host)) continue;
    if (value_at(probing_, host).next != Time::max()) probing_.erase(host);
    const auto* record = cluster_.ledger.hosts.find(host);
    if (record == nullptr || power_of(host, record->boot_id()).boot_id().empty()) continue;
    cluster_.term.start("noting that " + host + " is on",
                        [this, host] { return withdraw_false_proof(host); });
  }
}

}  // namespace gangway::control
