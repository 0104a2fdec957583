#include "agent/disks/placed_files.h"

namespace gangway::agent {

bool PlacedFiles::is_open(const std::string& gang) const {
  return std::ranges::count(member_.view().gangs(), gang, &proto::Gang::id) != 0;
}

void PlacedFiles::add(const Path& path, std::string gang, std::string uuid,
                      const struct stat& status) {
  std::erase_if(files_, [&](const auto& each) { return !is_open(each.second.gang); });
  files_[path] = {std::move(gang), std::move(uuid), status};
}

void PlacedFiles::note_use(const Path& path, const std::string& uuid) {
  if (const auto found = files_.find(path); found != files_.end() && found->second.uuid != uuid)
    files_.erase(found);
}

std::optional<struct stat> PlacedFiles::take(const Path& path, const std::string& gang,
                                             const std::string& uuid) {
  const auto found = files_.find(path);
  if (found == files_.end() || found->second.gang != gang || found->second.uuid != uuid)
    return std::nullopt;
  return files_.extract(found).mapped().status;
}

// See libvirt/checks/local_files.h for the words of the need.
bool PlacedFiles::is_about_one(std::string_view need) const {
  return need.starts_with("carried write ") && std::ranges::any_of(files_, [&](const auto& each) {
           return need.ends_with(" " + each.first.string()) && is_open(each.second.gang);
         });
}

}  // namespace gangway::agent
