#include "libvirt/checks/next_boot.h"

#include <absl/strings/escaping.h>

#include <sstream>

#include "base/still_reading.h"
#include "libvirt/storage/content.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/state_files.h"
#include "libvirt/storage/tpm.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kPatience = Connection::kTimeout / 2;
constexpr Duration kPatienceOfPlan = 1s;

// Nothing if the file is still being read then.
std::optional<std::string> digest_by(Time deadline, const Path& path) {
  const std::optional<std::string> digest = poll_digest(path, deadline);
  return digest ? std::optional(absl::BytesToHexString(*digest)) : std::nullopt;
}

Error still_reading(const Path& path) {
  return {Error::kUnknown, "{:.200}{} ({}%); try again", path.string(), kStillBeingRead,
          percent_read(path)};
}

// Another need tells of a file that is missing. Any host can ask, so a forbidden file is not read.
std::string why_not_whole(virConnectPtr connection, const std::string& need, const Allowed& allowed,
                          Time deadline) {
  std::istringstream words(need);
  std::string kind, first, name;
  std::getline((words >> kind >> first).ignore(), name, '\0');
  const Path theirs = first, path = file_named(connection, name);
  if (path.empty()) return "";
  const auto identity = storage_identity(path);
  if (identity == theirs.parent_path().string()) return "";
  if (std::string reason = why_forbidden("read " + path.string(), allowed);
      !reason.empty() || !identity)
    return reason;
  const auto digest = digest_by(deadline, path);
  if (!digest) throw still_reading(path);
  if (digest->empty()) return fmt::format("cannot read {:.200}, to compare it", name);
  if (digest == theirs.filename().string()) return "";
  return fmt::format("has another base image or medium at {:.200}, with other content", name);
}

}  // namespace

NextBoot::NextBoot(virConnectPtr connection, pugi::xml_node definition, pugi::xml_node running) {
  using enum Belonging::Kind;
  for (const Belonging& item : belongings_of(connection, definition, running)) {
    const std::string path = item.path;
    const std::string name = item.volume.empty() ? path : item.volume;
    const auto identity = storage_identity(path);
    const bool may_be_copy =
        item.kind == kMedium || item.kind == kKernel || (item.kind == kBase && running);
    if (!identity) {  // so there is nothing to lose, unless its storage is not mounted
      if (!running && (item.kind == kDisk || item.kind == kBase))
        throw Error(Error::kNotFound, "there is no {}", path);
    } else if (can_be_sent(definition, item)) {
      if (!running) continue;
      obstacle_ = fmt::format(
          "its next boot uses {} at {:.200}, which it does not use now and would leave behind; "
          "shut it down, and start it from its definition",
          name_of_state(item), path);
    } else if (item.kind == kTpm && running && !is_local_storage(*identity)) {
      obstacle_ = kSharedTpm;
    } else if (may_be_copy && is_local_storage(*identity) &&
               std::filesystem::is_regular_file(path)) {
      if (!item.is_optional) copies_.insert(name);
      // A move that must compare a file cannot change its destination. A kernel is compressed, so
      // its sample tells it from another.
      if (item.kind == kKernel && running) continue;
      images_[name] = path;
      needs_.insert("unopened " + name);
    } else if (!item.is_optional) {
      needs_.insert(
          fmt::format("{} {} {}", item.volume.empty() ? "storage" : "volume", *identity, name));
    }
  }
}

std::set<std::string> NextBoot::read_copies() const {
  const Time deadline = now() + kPatience;
  std::set<std::string> needs;
  for (const auto& [name, path] : images_) {
    const auto digest = digest_by(deadline, path);
    if (!digest) throw still_reading(path);
    if (digest->empty()) throw Error(Error::kFailed, "{:.200} cannot be read", path.string());
    needs.insert(
        fmt::format("whole {}/{} {}", storage_identity(path).value_or("gone"), *digest, name));
  }
  return needs;
}

std::string foresee_whole(virConnectPtr connection, const std::string& need,
                          const Allowed& allowed) try {
  return why_not_whole(connection, need, allowed, now() + kPatienceOfPlan);
} catch (const Error&) {
  return "";
}

void check_copies(virConnectPtr connection, const proto::SavedDomain& saved,
                  const Allowed& allowed) {
  const Time deadline = now() + kPatience;
  for (const std::string& need : saved.copies()) {
    const std::string reason =
        why_not_whole(connection, need, {allowed.begin(), allowed.end()}, deadline);
    if (!reason.empty()) throw Error(Error::kNoRoom, "the destination {}", reason);
  }
}

}  // namespace gangway::libvirt
