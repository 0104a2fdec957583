#include "libvirt/checks/own_bases.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "disks/hints.h"
#include "disks/image.h"
#include "disks/left_bases.h"
#include "guest/process/procfs.h"
#include "libvirt/checks/neighbours.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/qcow2.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// libvirt gives a file one -blockdev, and its format another unless that is raw.
std::set<Path> files_opened_to_write(const std::string& arguments) {
  std::map<json, json> files;  // by node
  std::set<Path> written;
  std::string option;
  const std::vector<std::string> words = absl::StrSplit(arguments, '\0');
  for (const std::string& word : words) {
    if (std::exchange(option, word) != "-blockdev") continue;
    json node = json::parse(word, nullptr, /*allow_exceptions=*/false);
    if (!node.is_object()) continue;
    if (node["driver"] == "file") files[node["node-name"]] = node["filename"];
    const json& file = files[node[node["driver"] == "file" ? "node-name" : "file"]];
    if (node["read-only"] == false && file.is_string()) written.insert(file.get<std::string>());
  }
  return written;
}

// At any depth: the layers between them may be the domain's own, or in another directory.
bool may_stand_on(const Path& image, const Path& base) try {
  const auto is_base = [id = file_id(base)](const Path& file) {
    return !file.empty() && file_id(file) == id;
  };
  return std::ranges::any_of(links_of_chain(image), [&](const ChainLink& link) {
    return (link.file != image && is_base(link.file)) || is_base(link.data_file);
  });
} catch (const Error& error) {
  if (error.kind() != Error::kInvalid) throw;
  return true;  // its chain cannot be followed
}

// An overlay that no domain names may yet be used, and so may another domain's old copy.
bool has_overlay_of_others(const Path& base, const std::string& uuid,
                           const disks::Directories& directories) {
  for (const Path& top : directories.paths()) {
    if (!fs::exists(top)) continue;
    for (const fs::directory_entry& each : fs::recursive_directory_iterator(top)) {
      const std::string name = each.path().filename();
      const bool is_own = name.starts_with(disks::kOwnPrefix) &&
                          (name.ends_with(disks::kHint) || absl::StrContains(name, uuid + "@"));
      if (!is_own && disks::owner_of_base(each.path()) != uuid && may_stand_on(each.path(), base))
        return true;
    }
  }
  return false;
}

}  // namespace

void note_former_disks(const std::string& uuid, const guest::Process& qemu,
                       const std::vector<OpenDisk>& files) try {
  const auto is_base = [](const OpenDisk& file) { return !file.facts.written(); };
  if (std::ranges::none_of(files, is_base)) return;
  const std::set<Path> disks =
      files_opened_to_write(guest::procfs::read(qemu.pid(), "cmdline").value_or(""));
  for (const OpenDisk& file : files) {
    if (is_base(file) && disks.contains(file.path) && is_on_own_disk(file.path))
      disks::note_base_of(uuid, file.descriptor);
  }
} catch (const std::runtime_error&) {
  return;  // such a file then stays in the way
}

bool is_idle_base(const Path& path, const std::string& mark,
                  const disks::Directories& directories) {
  const std::string uuid = directories.contain(path) ? disks::owner_of_base(path) : "";
  if (uuid.empty() || mark_of(uuid) != mark) return false;
  const std::optional<disks::Place> place = directories.find(path);
  const File found = place ? disks::find_regular_file(*place) : File();
  return found && !disks::Image(found, path, O_RDONLY).is_open_for_writing() &&
         !has_overlay_of_others(path, uuid, directories);
}

}  // namespace gangway::libvirt
