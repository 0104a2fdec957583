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
constexpr Duration kTrialInterval = 1min;
constexpr Duration kAnswerTimeout = 4s;
constexpr Duration kKnockTimeout = 200ms;  // it delays each restart
// A probe may go on saying "on" for some seconds after a loss of power.
constexpr Duration kUnattendedAfter = 10s;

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

bool Fencing::has_hung_up(const std::string& host) const {
  return cluster_.racks.unreachable(host) && cluster_.racks.health(host).has_hung_up;
}

bool Fencing::is_unattended(const std::string& host) const {
  return has_hung_up(host) || (cluster_.racks.unreachable(host) &&
                               value_at(cluster_.ledger.power.all(), host).record.unattended());
}

std::string Fencing::doubt_about(const std::string& host) const {
  const std::string& doubt = value_at(probing_, host).doubt;
  if (doubt.empty() || !cluster_.racks.unreachable(host)) return "";
  return fmt::format(
      "the power probe says that {0} is off, but {1}; if it has no power, run `gangway host "
      "confirm-off {0}`",
      host, doubt);
}

void Fencing::probe(const std::string& host) {
  if (now() < probing_[host].next) return;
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
  const bool is_long_silent = now() > cluster_.racks.health(host).since + kUnattendedAfter;
  const bool has_proof = is_off_given(host, Power::kOff);
  Power power = Power::kUnknown;
  if (!cluster_.settings.power_probe.empty())
    power = co_await ask_power_probe(cluster_.settings, host);
  const bool is_up = power == Power::kOn || (!has_proof && co_await knock(host));
  std::string doubt;
  if (power == Power::kOff) {
    if (is_up) {
      doubt = "its address answers";
    } else if (is_probe_wrong(host)) {
      doubt = "it also said so while that host answered";
    } else if (!co_await can_say_on(host)) {
      doubt = "it says \"on\" for no other host";
    }
  }
  if (!doubt.empty()) power = Power::kUnknown;
  probing_[host].answered = now();
  probing_[host].power = power;
  probing_[host].doubt = std::move(doubt);
  co_await note_power(host, boot_id, before, power, is_up && is_long_silent);
  co_return power;
}

// This path depends on neither the probe, the rack's leader nor the host's daemon.
Task<bool> Fencing::knock(std::string host) {
  return cluster_.network.knock(host, value_at(cluster_.ledger.hosts.all(), host).record.address(),
                                kKnockTimeout);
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
                           Power power, bool runs_unheard) {
  co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    const auto* record = cluster_.ledger.hosts.find(host);
    if (record == nullptr || record->boot_id() != boot_id || !cluster_.racks.unreachable(host) ||
        cluster_.ledger.power.revision(host) != before) {
      return {};
    }
    proto::PowerRecord known = power_of(host, boot_id);
    known.set_boot_id(boot_id);
    known.set_probe_is_wrong(is_probe_wrong(host));
    const std::string unchanged = known.SerializeAsString();
    const bool was_off = !known.evidence().empty() && !known.lapsed();
    if (power == Power::kOff && !was_off) {
      known.set_evidence(fmt::format("the power probe found {} off", host));
      known.clear_by_administrator();
      known.clear_lapsed();
    } else if (power == Power::kOn) {
      if (was_off) known.set_lapsed(true);
      known.clear_probe_is_wrong();
    }
    if (runs_unheard || has_hung_up(host)) known.set_unattended(true);
    if (known.SerializeAsString() == unchanged) return {};
    cluster_.ledger.power.put(transaction, host, before, known);
    if (known.probe_is_wrong() == is_probe_wrong(host)) return {};
    return Event{.kind = "probe", .subject = host, .text = "is on, as the power probe now says"};
  });
}

// The next coordinator must know it too.
Task<> Fencing::note_hang_up(std::string host) {
  const auto note = [&](etcd::Transaction& transaction) -> std::optional<Event> {
    const auto* record = cluster_.ledger.hosts.find(host);
    if (record == nullptr || !has_hung_up(host)) return {};
    proto::PowerRecord known = power_of(host, record->boot_id());
    if (known.unattended()) return {};
    known.set_boot_id(record->boot_id());
    known.set_probe_is_wrong(is_probe_wrong(host));
    known.set_unattended(true);
    cluster_.ledger.power.put(transaction, host, cluster_.ledger.power.revision(host), known);
    return {};
  };
  while (!cluster_.term.over() && co_await try_await(cluster_.term.change(note)))
    co_await sleep(kPauseStep);
}

bool Fencing::is_off_given(const std::string& host, std::optional<Power> probed) const {
  const auto* record = cluster_.ledger.hosts.find(host);
  if (record == nullptr || !cluster_.racks.unreachable(host) || !probed) return false;
  const proto::PowerRecord& known = power_of(host, record->boot_id());
  if (known.evidence().empty() || known.lapsed()) return false;
  if (probed != Power::kUnknown) return probed == Power::kOff;
  // A host that has disputed the store since then had power.
  const auto& [dispute, disputed_at] = value_at(cluster_.ledger.disputes.all(), host);
  const bool is_refuted = dispute.has_mark() && !dispute.accepted() &&
                          disputed_at > cluster_.ledger.power.revision(host);
  return known.by_administrator() && !is_refuted;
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
  if (cluster_.settings.power_probe.empty())
    co_return !cluster_.term.over() && is_off_given(host, Power::kUnknown);
  // All who wait for one host share its next probe, so clients cannot queue probes without end.
  Asking& asking = asking_[host];
  const uint64_t begun = asking.begun;
  const auto turn = co_await asking.turn.acquire();
  if (asking.begun == begun) {
    const auto permit = co_await askers_.acquire();
    ++asking.begun;
    asking.power.reset();
    Power power = Power::kUnknown;
    if (!co_await try_await(find_power(host), power)) asking.power = power;
  }
  co_return !cluster_.term.over() && is_off_given(host, asking.power);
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
    known.set_probe_is_wrong(is_probe_wrong(host));
    known.clear_lapsed();
    cluster_.ledger.power.put(transaction, host, cluster_.ledger.power.revision(host), known);
    return Event{actor, "confirm-off", host, "", "has no power"};
  });
}

// The host may have been on again in the time that the store lacks, whatever was proven before.
Task<> Fencing::note_backup(std::string host, uint64_t later_hosts) {
  co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    const auto* record = cluster_.ledger.hosts.find(host);
    if (record == nullptr) return {};
    proto::PowerRecord known = power_of(host, record->boot_id());
    known.set_boot_id(record->boot_id());
    known.set_probe_is_wrong(is_probe_wrong(host));
    known.set_lapsed(!known.evidence().empty());
    known.mutable_from_backup()->set_hosts(later_hosts);
    cluster_.ledger.power.put(transaction, host, cluster_.ledger.power.revision(host), known);
    return {};
  });
}

// The host is heard from in the very boot that was said to have ended, or to be unattended. Its
// leader's word is not enough: after a partition, that may still list a host that has just died.
Task<> Fencing::withdraw_false_proof(std::string host) {
  const auto withdraw = [&]() -> Task<> {
    if (!co_await knock(host) && !co_await answers(host))
      throw Error(Error::kUnknown, "{} does not answer", host);
    co_await cluster_.ledger.cache.catch_up();  // it registers a new boot before it is heard from
    co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      const auto* record = cluster_.ledger.hosts.find(host);
      if (record == nullptr || power_of(host, record->boot_id()).boot_id().empty()) return {};
      if (!cluster_.racks.live(host)) return {};
      const etcd::Revision revision = cluster_.ledger.power.revision(host);
      if (is_probe_wrong(host)) {
        proto::PowerRecord kept;
        kept.set_probe_is_wrong(true);
        cluster_.ledger.power.put(transaction, host, revision, kept);
      } else {
        cluster_.ledger.power.erase(transaction, host, revision);
      }
      return {};
    });
  };
  while (!cluster_.term.over() && cluster_.racks.live(host) && co_await try_await(withdraw()))
    co_await sleep(kPauseStep);
}

bool Fencing::is_probe_wrong(const std::string& host) const {
  return value_at(cluster_.ledger.power.all(), host).record.probe_is_wrong();
}

// A host counts as live for some seconds after it has lost power, so this asks the host itself.
Task<bool> Fencing::answers(std::string host) {
  proto::AskLibvirt question;
  question.set_timeout_ms(kAnswerTimeout / 1ms);
  question.add_hosts(host);
  proto::LibvirtAnswers reply;
  const std::string rack = cluster_.records.rack_of(host);
  co_await try_await(cluster_.racks.ask<proto::LibvirtAnswers>(rack, question, kAnswerTimeout + 1s),
                     reply);
  co_return std::ranges::any_of(reply.answers(), [&](const proto::LibvirtAnswer& answer) {
    return answer.host() == host && answer.error().empty();
  });
}

// Asks the probe about a live host. It may be wrong for that one alone, as after a mistake in a
// list of outlets, and that cannot be told any more once the host is silent.
Task<> Fencing::try_probe(std::string host) {
  const auto permit = co_await trials_.acquire();
  if (cluster_.term.over() || !cluster_.racks.live(host)) co_return;
  const auto boot_id = [&] { return value_at(cluster_.ledger.hosts.all(), host).record.boot_id(); };
  const std::string boot = boot_id();
  const Power power = co_await ask_power_probe(cluster_.settings, host);
  const bool is_wrong = power == Power::kOff;
  if (power == Power::kUnknown || is_wrong == is_probe_wrong(host)) co_return;
  if (is_wrong) {
    if (!co_await knock(host) && !co_await answers(host)) co_return;
    co_await cluster_.ledger.cache.catch_up();  // it registers a new boot before it is heard from
  }
  co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    if (boot_id() != boot) return {};
    auto [known, revision] = value_at(cluster_.ledger.power.all(), host);
    known.set_probe_is_wrong(is_wrong);
    cluster_.ledger.power.put(transaction, host, revision, known);
    return Event{.kind = "probe",
                 .subject = host,
                 .text = is_wrong ? "answers, but the power probe says that it is off; that is not "
                                    "believed until it has said on"
                                  : "is on, as the power probe now says too"};
  });
}

void Fencing::step(const Changes& changes) {
  if (!cluster_.settings.power_probe.empty() && now() >= next_look_) {
    next_look_ = now() + 1s;
    for (const auto& [host, stored] : cluster_.ledger.hosts.all()) {
      Time& next = next_trial_.try_emplace(host, Time::min()).first->second;
      if (now() < next || !cluster_.racks.live(host)) continue;
      next = Time::max();
      cluster_.term.start("trying the power probe on " + host, [this, host]() -> Task<> {
        const auto error = co_await try_await(try_probe(host));
        const bool is_settled = !error && cluster_.racks.live(host) && !is_probe_wrong(host);
        next_trial_[host] = now() + (is_settled ? kTrialInterval : kMaxPause);
      });
    }
  }
  for (const auto& host : changes.hosts) {
    if (has_hung_up(host) && cluster_.libvirt.has_libvirt(host)) {
      cluster_.term.start("noting that " + host + " has hung up",
                          [this, host] { return note_hang_up(host); });
    }
    if (!cluster_.racks.live(host)) continue;
    if (value_at(probing_, host).next != Time::max()) probing_.erase(host);
    const auto* record = cluster_.ledger.hosts.find(host);
    if (record == nullptr || power_of(host, record->boot_id()).boot_id().empty()) continue;
    cluster_.term.start("noting that " + host + " is on",
                        [this, host] { return withdraw_false_proof(host); });
  }
}

}  // namespace gangway::control
