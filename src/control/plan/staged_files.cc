#include "control/plan/staged_files.h"

#include "disks/hints.h"
#include "ledger/rules/staging.h"

namespace gangway::control {

// The need is that of libvirt/checks/staged_files.h.
Task<> find_staged_files(ClusterView& cluster, const proto::DrainRecord& drain,
                         const std::vector<std::string>& guests, Duration timeout,
                         StagedFiles& found) {
  struct Question {
    std::vector<std::string> needs;
    std::vector<std::pair<std::string, std::string>> files;  // for each: its guest and its path
  };
  std::map<std::string, Question> by_host;
  for (const std::string& name : guests) {
    const proto::GuestRecord* guest = cluster.records.guest(name);
    const proto::StagedGuest& staged = ledger::staged_guest(drain.staging(), name);
    if (guest == nullptr || staged.round() == 0) continue;  // its hints may have only just begun
    const auto& files = guest->definition().libvirt().local_files();
    for (int i = 0; i < files.size(); ++i) {
      Question& question = by_host[staged.destination()];
      question.needs.push_back(
          fmt::format("staged {} {} {}", files[i].is_written() ? "write" : "read",
                      disks::hint_key(drain.gang().id(), guest->definition(), i), files[i].path()));
      question.files.emplace_back(name, files[i].path());
    }
  }
  const auto ask = [&](const std::string& host) -> Task<> {
    const Question& question = by_host.at(host);
    const auto unmet = co_await cluster.libvirt.ask_host(host, question.needs, timeout);
    for (size_t i = 0; unmet && i < unmet->size(); ++i) {
      const auto& [guest, path] = question.files[i];
      found[guest].erase(path);
      if ((*unmet)[i].empty()) found[guest].insert(path);
    }
  };
  TaskGroup hosts;
  for (const auto& entry : by_host) hosts.start([&] { return ask(entry.first); });
  co_await hosts.join();
}

}  // namespace gangway::control
