#include "libvirt/checks/refusals.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <mutex>

#include "base/units.h"
#include "libvirt/checks/own_files.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kRemembered = 1min;  // then a move may try whether the cause has been removed

constexpr char kLoadFailed[] = "load of migration failed";

struct Refusal {
  std::string words;
  Time until;
  Path log;                 // which may come to have the words
  uint64_t log_bytes = 0;   // before that
  bool has_failed = false;  // to load, whatever the log says
};

std::mutex mutex;
std::map<std::string, Refusal>& by_mark() {
  static auto& refusals = *new std::map<std::string, Refusal>;
  std::erase_if(refusals, [](const auto& entry) { return entry.second.until < now(); });
  return refusals;
}

// QEMU's last words, if they name a cause that will stay. One that crashed has said nothing, or has
// only warned. Two of libvirt's own refusals count as well.
std::string lasting_cause_in(std::string_view text) {
  constexpr const char* kPassing[] = {
      "terminating on signal", "\" lock",     "Failed to lock",         "Cannot allocate memory",
      "Input/output error",    "Bad address", "temporarily unavailable"};
  constexpr const char* kBeginnings[] = {"qemu-system-", "kvm: ", "unsupported configuration",
                                         "hugetlbfs filesystem"};
  if (std::ranges::any_of(kPassing,
                          [&](const char* words) { return text.find(words) != text.npos; }))
    return "";
  for (; !text.empty(); text.remove_prefix(1)) {
    const auto begins = [&](const char* words) { return text.starts_with(words); };
    if (std::ranges::none_of(kBeginnings, begins)) continue;
    const size_t warning = text.find(": warning");
    if (warning == text.npos || warning != text.find(": ")) return std::string(text);
  }
  return "";
}

void remember(const std::string& mark, Refusal refusal) {
  refusal.until = now() + kRemembered;
  const std::lock_guard lock(mutex);
  by_mark()[mark] = std::move(refusal);
}

}  // namespace

bool note_refusal(const std::string& mark, const Error& error) {
  const std::string words = lasting_cause_in(error.what());
  if (words.empty() && std::string_view(error.what()).find(kLoadFailed) != std::string::npos) {
    const std::lock_guard lock(mutex);
    by_mark()[mark].has_failed = true;
  }
  if (!words.empty()) remember(mark, {.words = words});
  return !words.empty();
}

void watch_loading(const std::string& mark, const std::string& name) {
  const Path log = Path(kLogDirectory) / (name + ".log");
  std::error_code error;
  const uint64_t bytes = std::filesystem::file_size(log, error);
  if (!error) remember(mark, {.log = log, .log_bytes = bytes});
}

std::string why_refused_lately(const std::string& mark) {
  constexpr size_t kMaxLogBytes = 4 * kKiB;
  std::unique_lock lock(mutex);
  const auto& refusals = by_mark();
  if (!refusals.contains(mark)) return "";
  Refusal refusal = refusals.at(mark);
  lock.unlock();
  if (!refusal.log.empty()) {
    std::string said(kMaxLogBytes, 0);
    std::ifstream log(refusal.log);
    said.resize(log.seekg(static_cast<std::streamoff>(refusal.log_bytes))
                    .read(said.data(), kMaxLogBytes)
                    .gcount());
    if (refusal.has_failed || said.find(kLoadFailed) != said.npos)
      refusal.words = lasting_cause_in(said.substr(0, said.find('\n')));
  }
  return refusal.words.empty() ? "" : "refused it in the last minute: " + refusal.words;
}

}  // namespace gangway::libvirt
