#include "control/drain/copy_comparison.h"

namespace gangway::control {
namespace {

// The words of these needs and their answers are those of libvirt/checks/foresight.h.
constexpr std::string_view kContent = "content ";
constexpr char kUnknown[] = "?";
constexpr char kUnreadable[] = "!";
constexpr Duration kLeastTimeout = 2s;

using Digests = std::map<std::string, std::map<std::string, std::string>>;  // by host and file

struct Copy {
  const api::PlannedMove& move;
  std::string file;  // SAMPLE PATH
  std::string path() const { return excerpt(file.substr(file.find(' ') + 1)); }
};

std::vector<Copy> possible_copies(const ClusterView& cluster, const Plan& plan) {
  std::vector<Copy> copies;
  for (const Plan::Step& step : plan.steps) {
    const proto::GuestRecord* guest = cluster.records.guest(step.move.guest());
    if (guest == nullptr || step.move.destination().empty()) continue;
    for (const std::string& need : guest->definition().libvirt().needs()) {
      if (need.starts_with(kContent)) copies.push_back({step.move, need.substr(kContent.size())});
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
  // A file on shared storage has no copy, and nobody reads it.
  for (const Copy& copy : copies) {
    if (!duplicates[copy.move.destination()][copy.file].empty())
      originals[copy.move.source()][copy.file] = kUnknown;
  }
  co_await ask_for(cluster, "original ", originals, deadline);

  CopyComparison comparison;
  for (const Copy& copy : copies) {
    const api::PlannedMove& move = copy.move;
    const std::string& duplicate = duplicates[move.destination()][copy.file];
    if (duplicate.empty()) continue;
    const std::string& original = originals[move.source()][copy.file];
    if (duplicate == kUnreadable || original == kUnreadable) {
      comparison.undecided[move.guest()] =
          fmt::format("{} cannot read {}, to compare it with the other host's; its log says why",
                      original == kUnreadable ? move.source() : move.destination(), copy.path());
    } else if (!duplicate.starts_with('=') || !original.starts_with('=')) {
      comparison.undecided[move.guest()] =
          fmt::format("{} has yet to be compared with its copy on {}; repeat the dry run",
                      copy.path(), move.destination());
    } else if (duplicate != original) {
      checks.rule_out(
          move.guest(), move.destination(),
          fmt::format("has another base image or medium at {}, with other content", copy.path()));
      comparison.has_ruled_out = true;
      comparison.undecided[move.guest()] =
          fmt::format("{} differs on {}, and other hosts have yet to be tried; repeat the dry run",
                      copy.path(), move.destination());
    }
  }
  co_return comparison;
}

}  // namespace gangway::control
