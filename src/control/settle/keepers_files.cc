#include "control/settle/keepers_files.h"

#include <absl/strings/str_split.h>

namespace gangway::control {
namespace {

// The words of the needs and their answers are those of libvirt/checks/foresight.h.
constexpr std::string_view kContent = "content ";
constexpr std::string_view kOptional = "optional ";
constexpr int kWordsBeforePath = 4;  // in the need `carried` of libvirt/checks/local_files.h
constexpr Duration kAnswerTimeout = 30s;
constexpr Duration kReadingTimeout = 5s;

struct Comparison {
  Error refusal(const std::string& host, const std::string& why) const {
    return {Error::kConflict, "{} cannot be settled: {} {}", name, host, why};
  }
  Task<std::vector<std::string>> ask_all(std::string host, std::vector<std::string> needs) const;
  Task<std::string> ask(std::string host, std::string need) const;
  Task<> compare_whole(std::string file) const;

  ClusterView& cluster;
  const std::string& name;
  const std::string& keeper;
  const std::string& end;
  const Time deadline = now() + kReadingTimeout;
};

Task<std::vector<std::string>> Comparison::ask_all(std::string host,
                                                   std::vector<std::string> needs) const {
  const auto answers = co_await cluster.libvirt.ask_host(host, std::move(needs), kAnswerTimeout);
  if (!answers) throw refusal(host, "has not said whether it has the storage");
  co_return *answers;
}

Task<std::string> Comparison::ask(std::string host, std::string need) const {
  if (host.empty()) co_return "";
  const std::vector<std::string> needs{std::move(need)};
  co_return (co_await ask_all(std::move(host), needs)).front();
}

// A sample does not show that a large copy is true. `file` is SAMPLE PATH.
Task<> Comparison::compare_whole(std::string file) const {
  const std::string path = file.substr(file.find(' ') + 1);
  for (;; co_await sleep(200ms)) {
    const std::string own = co_await ask(keeper, "duplicate " + file);
    if (own.empty()) co_return;
    std::string other = co_await ask(end, "duplicate " + file);
    if (other.empty()) other = co_await ask(end, "original " + file);
    if (own.starts_with('=') && other.starts_with('=')) {
      if (own == other) co_return;
      throw refusal(keeper, fmt::format("has a copy of {:.200} with other content", path));
    }
    if (other.empty() || other == "!" || own == "!") {
      throw refusal(
          keeper,
          fmt::format("has a copy of {:.200} that cannot be compared with one at an end of its "
                      "move. If you know that it is true, define and start the domain there first",
                      path));
    }
    if (now() >= deadline)
      throw refusal(
          keeper,
          fmt::format("has a copy of {:.200} that is still being compared; try again", path));
  }
}

}  // namespace

Task<> check_keepers_files(ClusterView& cluster, proto::GuestDefinition domain, std::string keeper,
                           std::string end) {
  std::vector<std::string> needs;
  for (const std::string& need : domain.libvirt().needs()) {
    const std::vector<std::string> words =
        absl::StrSplit(need, absl::MaxSplits(' ', kWordsBeforePath));
    needs.push_back(is_carried(need) ? "file " + words.back() : need);  // an award copies nothing
  }
  if (needs.empty()) co_return;
  const Comparison comparison{cluster, domain.name(), keeper, end};
  const std::vector<std::string> unmet = co_await comparison.ask_all(keeper, needs);
  for (size_t i = 0; i < unmet.size(); ++i) {
    if (unmet[i].empty()) continue;
    // A base may have been deleted since, after its disk was flattened. But a destination may
    // never have got a file that was to be carried.
    if (!is_carried(domain.libvirt().needs(i)) && unmet[i].starts_with("has no file ") &&
        unmet[i] == co_await comparison.ask(end, needs[i]))
      continue;
    throw comparison.refusal(keeper, unmet[i]);
  }
  for (const std::string& need : needs) {
    if (need.starts_with(kContent) || need.starts_with(kOptional))
      co_await comparison.compare_whole(need.substr(need.find(' ') + 1));
  }
}

}  // namespace gangway::control
