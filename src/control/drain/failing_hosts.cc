#include "control/drain/failing_hosts.h"

#include <algorithm>

namespace gangway::control {
namespace {

using proto::MoveRecord;

constexpr size_t kFailures = 2;  // one may be the guest's own fault
// A host that fails again is avoided twice as long each time.
constexpr Duration kFirstAvoidance = 10s;
constexpr int kMaxDoublings = 5;

// A move hangs once it has waited this many times as long as the slowest of the latest others.
constexpr int kPatience = 3;
constexpr size_t kBeginningsKept = 16;
constexpr Duration kLeastPatience = 1500ms;
constexpr double kAllocatedBytesPerSecond = 4e9;  // a guest's memory may be allocated at its start

}  // namespace

void FailingHosts::Host::convict(Time now) {
  if (now >= until) until = now + kFirstAvoidance * (1 << std::min(verdicts++, kMaxDoublings));
}

void FailingHosts::note_decided(const MoveRecord& move, Time now) {
  Host& host = hosts_[move.destination()];
  if (move.outcome() == MoveRecord::COMMITTED) {
    if (beginnings_.empty()) note_begun({});  // it was too quick to be seen waiting
    if (now >= host.until) host.failures.clear();
    return;
  }
  const MoveRecord::AbortCause cause = move.abort_cause();
  const bool may_be_its_fault = cause == MoveRecord::FAULT || cause == MoveRecord::NO_ROOM ||
                                cause == MoveRecord::HANDOVER_UNDONE;
  if (move.outcome() != MoveRecord::ABORTED || !may_be_its_fault) return;
  host.failures[move.guest()] = move.source();
  if (host.failures.size() >= kFailures) host.convict(now);
}

void FailingHosts::note_begun(Duration waited) {
  beginnings_.push_back(waited);
  if (beginnings_.size() > kBeginningsKept) beginnings_.pop_front();
}

void FailingHosts::note_waiting(const std::string& host, Duration waited, uint64_t memory_bytes,
                                Time now) {
  if (beginnings_.empty()) return;
  const Duration patience = std::max(kLeastPatience, kPatience * std::ranges::max(beginnings_));
  if (waited < patience + from_seconds(memory_bytes / kAllocatedBytesPerSecond)) return;
  hosts_[host].has_hung = true;
  hosts_[host].convict(now);
}

void FailingHosts::excuse(const std::string& host) {
  hosts_.erase(host);
  for (auto& [name, other] : hosts_) {
    const auto is_excused = [&](const auto& failure) { return failure.second == host; };
    if (std::erase_if(other.failures, is_excused) > 0 && other.failures.size() < kFailures &&
        !other.has_hung) {
      other.until = {};
    }
  }
}

bool FailingHosts::contains(const std::string& host, Time now) const {
  return hosts_.contains(host) && now < hosts_.at(host).until;
}

std::vector<std::string> FailingHosts::all(Time now) const {
  std::vector<std::string> failing;
  for (const auto& [name, host] : hosts_) {
    if (contains(name, now)) failing.push_back(name);
  }
  return failing;
}

bool FailingHosts::has_hung(const std::string& host) const {
  return hosts_.contains(host) && hosts_.at(host).has_hung;
}

}  // namespace gangway::control
