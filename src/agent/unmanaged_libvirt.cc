#include "agent/unmanaged_libvirt.h"

#include <fstream>

#include "base/error.h"
#include "ledger/rules/aliases.h"

namespace gangway::agent {
namespace {

// The UUID in a domain's status file, which is the first. Empty if the file cannot be read.
std::string uuid_in(const Path& file) {
  constexpr std::string_view kTag = "<uuid>";
  constexpr size_t kUuidLength = 36;
  std::ifstream status(file);
  for (std::string line; std::getline(status, line);) {
    const size_t tag = line.find(kTag);
    if (tag != std::string::npos) return line.substr(tag + kTag.size(), kUuidLength);
  }
  return "";
}

}  // namespace

bool has_libvirt_in(const Path& folder) {
  std::error_code failure;
  return !folder.empty() && (std::filesystem::exists(folder, failure) || failure);
}

// libvirt keeps a status file for each domain for as long as that runs, even while libvirtd is
// down.
proto::LibvirtAnswer list_unmanaged_domains(const Path& folder, const proto::AskLibvirt& question,
                                            const std::string& host, std::string_view answer_key) {
  proto::LibvirtAnswer answer;
  std::vector<std::string> active;
  std::error_code failure;
  std::filesystem::directory_iterator file;
  if (!folder.empty()) file = std::filesystem::directory_iterator(folder / "qemu", failure);
  for (; !failure && file != std::filesystem::directory_iterator(); file.increment(failure)) {
    if (file->path().extension() != ".xml") continue;
    // An Error's text is valid UTF-8, as the answer must be.
    answer.add_active(Error(Error::kFailed, "{}", file->path().stem().string()).what());
    if (question.uuids().empty()) continue;
    active.push_back(uuid_in(file->path()));
    if (!active.back().empty()) continue;
    failure = std::make_error_code(std::errc::bad_message);  // it may be any domain
    break;
  }
  const proto::AskLibvirt uuids = ledger::with_uuids(question, active);
  for (int i = 0; i < uuids.uuids_size(); ++i) {
    if (uuids.uuids(i) != ledger::kUnknownUuid) answer.add_running(i);
  }
  if (failure && failure != std::errc::no_such_file_or_directory) {
    answer.Clear();
    answer.set_error(fmt::format("reading {}: {}", folder.string(), failure.message()));
  }
  ledger::sign_answer(question, uuids, host, answer_key, answer);
  return answer;
}

}  // namespace gangway::agent
