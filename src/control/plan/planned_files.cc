#include "control/plan/planned_files.h"

#include <absl/strings/str_split.h>

#include <sstream>

namespace gangway::control {

// The words of the needs and of the answer are those of libvirt/checks/local_files.h and
// local_room.h.
struct PlannedFiles::File {
  // A host that has the file already, or is of an older release, gives no figures.
  void take_answer(const std::string& answer) {
    is_to_be_made = answer.starts_with('=') &&
                    std::istringstream(answer.substr(1)) >> file_system >> spare_bytes >> bytes;
  }

  std::string question, path, content;
  bool is_to_be_made = false;
  uint64_t file_system = 0, spare_bytes = 0, bytes = 0;
};

std::vector<PlannedFiles::File> PlannedFiles::files_of(const proto::GuestDefinition& domain) {
  std::vector<File> files;
  for (const std::string& need : domain.libvirt().needs()) {
    const std::vector<std::string> words = absl::StrSplit(need, absl::MaxSplits(' ', 4));
    if (words.size() != 5 || words[0] != "carried") continue;
    const std::string sample = words[3].substr(words[3].rfind('/') + 1);
    files.push_back({.question = "room" + need.substr(words[0].size()),
                     .path = words[4],
                     .content = words[1] == "write" ? "disk " + domain.libvirt().uuid() : sample});
  }
  return files;
}

std::string PlannedFiles::add(Host& host, const proto::GuestDefinition& domain,
                              const std::vector<File>& files) {
  if (host.uuids.contains(domain.libvirt().uuid())) return "";
  std::map<uint64_t, uint64_t> taken = host.taken;
  for (const File& file : files) {
    if (!file.is_to_be_made) continue;
    if (const auto other = host.claims.find(file.path); other != host.claims.end()) {
      if (other->second.content == file.content) continue;
      return fmt::format("is to get another file at {}, of {}", excerpt(file.path),
                         other->second.guest);
    }
    uint64_t& sum = taken[file.file_system];
    const uint64_t left = file.spare_bytes - std::min(sum, file.spare_bytes);
    if (file.bytes > left) {
      return fmt::format(
          "has no room for {} beside the other files that it is to get: it needs {}, and {} would "
          "be left",
          excerpt(file.path), format_bytes(file.bytes), format_bytes(left));
    }
    sum += file.bytes;
  }
  host.uuids.insert(domain.libvirt().uuid());
  host.taken = std::move(taken);
  for (const File& file : files) {
    if (file.is_to_be_made) host.claims.insert({file.path, {domain.name(), file.content}});
  }
  return "";
}

Task<std::vector<std::string>> PlannedFiles::give(std::string host,
                                                  std::vector<proto::GuestDefinition> domains,
                                                  Duration timeout) {
  std::vector<std::vector<File>> files;
  std::vector<std::string> questions;
  for (const proto::GuestDefinition& domain : domains) {
    const bool is_given = hosts_[host].uuids.contains(domain.libvirt().uuid());
    files.push_back(is_given ? std::vector<File>() : files_of(domain));
    for (const File& file : files.back()) questions.push_back(file.question);
  }
  std::vector<std::string> reasons(domains.size());
  if (questions.empty()) co_return reasons;
  const auto answers = co_await cluster_.libvirt.ask_host(host, questions, timeout);
  if (!answers) throw Error(Error::kUnknown, "{} has not said how much room it has", host);
  auto answer = answers->begin();
  for (size_t i = 0; i < domains.size(); ++i) {
    for (File& file : files[i]) file.take_answer(*answer++);
    reasons[i] = add(hosts_[host], domains[i], files[i]);
  }
  co_return reasons;
}

Task<FilesCheck> check_local_files(ClusterView& cluster, HostChecks& checks, const Plan& plan,
                                   PlanRequest& request, Duration timeout) {
  std::map<std::string, std::vector<proto::GuestDefinition>> by_host;
  for (const Plan::Step& step : plan.steps) {
    const proto::GuestRecord* guest = cluster.records.guest(step.move.guest());
    if (guest != nullptr && !step.move.destination().empty() &&
        !guest->definition().libvirt().local_files().empty())
      by_host[step.move.destination()].push_back(guest->definition());
  }
  Names bound_before;  // they keep their room
  for (const PlanRequest::Waiting& each : request.waiting) {
    if (!each.avoid.empty()) bound_before.insert(each.guest);
  }
  for (auto& [host, domains] : by_host)
    std::ranges::stable_partition(domains,
                                  [&](auto& each) { return bound_before.contains(each.name()); });
  FilesCheck found;
  PlannedFiles files(cluster);
  std::map<std::string, std::string> bound;  // by guest: its host
  const auto check = [&](const std::string& host) -> Task<> {
    const std::vector<proto::GuestDefinition>& domains = by_host.at(host);
    std::vector<std::string> reasons;
    if (const auto error = co_await try_await(files.give(host, domains, timeout), reasons)) {
      found.left_over[domains[0].name()] = error->what();
      co_return;
    }
    if (std::ranges::all_of(reasons, &std::string::empty)) co_return;
    found.has_ruled_out = true;
    for (size_t i = 0; i < domains.size(); ++i) {
      const std::string& guest = domains[i].name();
      if (reasons[i].empty()) {
        bound[guest] = host;
        continue;
      }
      checks.rule_out(guest, host, reasons[i]);
      found.left_over[guest] =
          fmt::format("{} {}, and other hosts have yet to be tried", host, reasons[i]);
    }
  };
  TaskGroup hosts;
  for (const auto& entry : by_host) hosts.start([&] { return check(entry.first); });
  co_await hosts.join();
  for (PlanRequest::Waiting& each : request.waiting) {
    if (!bound.contains(each.guest)) continue;
    each.avoid = {plan.permitted.begin(), plan.permitted.end()};
    each.avoid.erase(bound[each.guest]);
  }
  co_return found;
}

}  // namespace gangway::control
