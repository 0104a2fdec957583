#include "control/controllers/fencing.h"

#include "base/command.h"
#include "base/pool.h"

namespace gangway::control {
namespace {

constexpr int kPowerIsOff = 2;  // as fence-agents' status action exits
constexpr Duration kProbeTimeout = 20s;
constexpr Duration kPauseStep = 250ms;
constexpr Duration kMaxPause = 5s;

// Blocks. Any failure of the probe counts as "cannot tell".
bool says_off(const std::vector<std::string>& command) {
  const CommandResult result = run_command(command, {}, kProbeTimeout);
  if (!result.status) spdlog::error("the power probe {} failed: {}", command[0], result.output);
  return result.status == kPowerIsOff;
}

}  // namespace

std::string Fencing::evidence(const std::string& host, const std::string& boot_id) const {
  const auto* record = cluster_.ledger.hosts.find(host);
  if (record == nullptr) return "";
  if (record->boot_id() != boot_id) return host + " has rebooted";
  const Ended& ended = value_at(ended_, host);
  return ended.boot_id == boot_id ? ended.evidence : "";
}

void Fencing::probe(const std::string& host) {
  const auto* record = cluster_.ledger.hosts.find(host);
  if (cluster_.settings.power_probe.empty() || record == nullptr) return;
  if (now() < probing_[host].next) return;
  probing_[host].next = Time::max();
  cluster_.term.start("probing " + host, [this, host, boot_id = record->boot_id()]() -> Task<> {
    const auto permit = co_await probes_.acquire();
    if (cluster_.term.over()) co_return;
    auto command = cluster_.settings.power_probe;
    command.push_back(host);
    const bool off = co_await blocking().run([&] { return says_off(command); });
    Probing& probing = probing_[host];
    probing.pause = std::min(probing.pause + kPauseStep, kMaxPause);
    probing.next = now() + probing.pause;
    if (off) note_ended(host, {boot_id, fmt::format("the power probe found {} off", host)});
  });
}

bool Fencing::is_known_off(const std::string& host) {
  if (!cluster_.racks.unreachable(host)) return false;
  probe(host);
  return !evidence(host, cluster_.ledger.hosts.find(host)->boot_id()).empty();
}

void Fencing::confirm_off(const std::string& host, const std::string& boot_id,
                          const std::string& actor) {
  note_ended(host, {boot_id, fmt::format("{} confirmed that {} is off", actor, host)});
}

void Fencing::note_ended(const std::string& host, Ended ended) {
  ended_[host] = std::move(ended);
  found_off_.insert(host);
  cluster_.term.wake();
}

void Fencing::step(Changes& changes) {
  for (const auto& host : changes.hosts) {
    if (!cluster_.racks.live(host)) continue;
    ended_.erase(host);  // either a new boot, which is evidence itself, or the evidence was false
    if (value_at(probing_, host).next != Time::max()) probing_.erase(host);
  }
  changes.hosts.merge(std::exchange(found_off_, {}));
}

}  // namespace gangway::control
