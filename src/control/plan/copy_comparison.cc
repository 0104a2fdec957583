#include "control/plan/copy_comparison.h"

#include <absl/strings/numbers.h>

namespace gangway::control {
namespace {

// The words of these needs and their answers are those of libvirt/checks/foresight.h.
constexpr std::string_view kContent = "content ";
constexpr std::string_view kOptional = "optional ";
constexpr char kUnopened[] = "unopened ";
constexpr std::string_view kLocal = "local-";  // begins the sample of a file on a host's own disk
constexpr char kUnknown[] = "?";
constexpr char kUnreadable[] = "!";
constexpr Duration kLeastTimeout = 2s;

using Digests = std::map<std::string, std::map<std::string, std::string>>;  // by host and file

struct Copy {
  const api::PlannedMove& move;
  std::string file;  // SAMPLE PATH
  bool is_unopened = false;
  std::string name() const { return file.substr(file.find(' ') + 1); }
  std::string path() const { return excerpt(name()); }
};

bool is_of_content(const std::string& need) {
  return need.starts_with(kContent) || need.starts_with(kOptional);
}

std::vector<Copy> possible_copies(const ClusterView& cluster, const Plan& plan) {
  std::vector<Copy> copies;
  for (const Plan::Step& step : plan.steps) {
    const proto::GuestRecord* guest = cluster.records.guest(step.move.guest());
    if (guest == nullptr || step.move.destination().empty()) continue;
    const auto& needs = guest->definition().libvirt().needs();
    for (const std::string& need : needs) {
      if (!is_of_content(need)) continue;
      Copy& copy = copies.emplace_back(step.move, need.substr(need.find(' ') + 1));
      copy.is_unopened = has(needs, kUnopened + copy.name());
    }
  }
  return copies;
}

// Replaces each value with its host's answer. Those of a silent host stay.
Task<> ask_for(ClusterView& cluster, std::string kind, Digests& digests, Time deadline) {
  const Duration timeout = std::max(deadline - now(), kLeastTimeout);
  TaskGroup hosts;
  for (auto& entry : digests) {
    hosts.start([&]() -> Task<> {
      std::vector<std::string> needs;
      needs.reserve(entry.second.size());
      for (const auto& [file, digest] : entry.second) needs.push_back(kind + file);
      const auto answers = co_await cluster.libvirt.ask_host(entry.first, needs, timeout);
      if (!answers) co_return;
      auto answer = answers->begin();
      for (auto& [file, digest] : entry.second) digest = *answer++;
    });
  }
  co_await hosts.join();
}

}  // namespace

Task<CopyComparison> compare_copies(ClusterView& cluster, HostChecks& checks, const Plan& plan,
                                    Time deadline) {
  const std::vector<Copy> copies = possible_copies(cluster, plan);
  if (copies.empty()) co_return CopyComparison();
  Digests duplicates, originals;
  for (const Copy& copy : copies) duplicates[copy.move.destination()][copy.file] = kUnknown;
  co_await ask_for(cluster, "duplicate ", duplicates, deadline);
  // A file on shared storage has no copy, and nobody reads it. But a source always reads its own
  // images of the next boot, since it saves their digests as a move opens.
  for (const Copy& copy : copies) {
    if (copy.is_unopened || !duplicates[copy.move.destination()][copy.file].empty())
      originals[copy.move.source()][copy.file] = kUnknown;
  }
  co_await ask_for(cluster, "original ", originals, deadline);

  CopyComparison comparison;
  for (const Copy& copy : copies) {
    const api::PlannedMove& move = copy.move;
    const std::string& duplicate = duplicates[move.destination()][copy.file];
    const std::string& original = originals[move.source()][copy.file];
    const auto await_reading = [&](const std::string& host, const std::string& answer) {
      int percent = 0;
      if (answer.starts_with('=')) return;
      const bool is_told =
          answer.starts_with(kUnknown) && absl::SimpleAtoi(answer.substr(1), &percent);
      comparison.readings[move.guest()][fmt::format("{} on {}", copy.path(), host)] =
          is_told ? std::min(percent, 100) : 0;
    };
    if (duplicate.empty()) {
      if (original.starts_with(kUnknown)) await_reading(move.source(), original);
    } else if (duplicate == kUnreadable || original == kUnreadable) {
      comparison.undecided[move.guest()] =
          fmt::format("{} cannot read {}, to compare it with the other host's; its log says why",
                      original == kUnreadable ? move.source() : move.destination(), copy.path());
    } else if (!duplicate.starts_with('=') || !original.starts_with('=')) {
      comparison.undecided[move.guest()] =
          fmt::format("{} has yet to be compared with its copy on {}; repeat the dry run",
                      copy.path(), move.destination());
      await_reading(move.source(), original);
      await_reading(move.destination(), duplicate);
    } else if (duplicate != original) {
      checks.rule_out(
          move.guest(), move.destination(),
          fmt::format("has another base image or medium at {}, with other content", copy.path()));
      comparison.ruled_out.insert(move.guest());
      comparison.undecided[move.guest()] =
          fmt::format("{} differs on {}, and other hosts have yet to be tried; repeat the dry run",
                      copy.path(), move.destination());
    }
  }
  co_return comparison;
}

Comparing comparing_for(const proto::GuestDefinition& guest) {
  Comparing most = Comparing::kNone;
  for (const std::string& need : guest.libvirt().needs()) {
    if (need.starts_with(kUnopened)) return Comparing::kOfNextBoot;
    if (!is_of_content(need)) continue;
    const bool is_local = std::string_view(need).substr(need.find(' ') + 1).starts_with(kLocal);
    most = std::max(most, is_local ? Comparing::kLikely : Comparing::kUnlikely);
  }
  return most;
}

}  // namespace gangway::control
