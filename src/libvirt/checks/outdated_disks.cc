#include "libvirt/checks/outdated_disks.h"

#include <absl/strings/str_replace.h>

#include "libvirt/storage/identity.h"
#include "libvirt/storage/open_disks.h"
#include "libvirt/storage/qcow2.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

using Chain = std::vector<Path>;  // an image, and then its backing files

bool has_file(std::span<const Path> files, const Path& wanted) {
  const auto id = file_id(wanted);
  return id && std::ranges::count(files, id, file_id) != 0;
}

// The images that have a backing file, in the directories of these disks.
std::vector<Chain> overlays_beside(const std::map<std::string, Path>& disks) {
  std::set<Path> directories;
  std::error_code ignored;
  for (const auto& [target, disk] : disks) {
    if (!fs::is_regular_file(disk, ignored)) continue;
    directories.insert({disk.parent_path(), fs::canonical(disk, ignored).parent_path()});
  }
  std::vector<Chain> overlays;
  for (const Path& directory : directories) {
    for (const auto& entry : fs::directory_iterator(directory, ignored)) {
      if (Chain chain = chain_of(entry); chain.size() > 1) overlays.push_back(std::move(chain));
    }
  }
  return overlays;
}

struct Sign {
  std::string cause;
  Path likely;  // the file that the guest wrote last
};

// An overlay counts whatever its age. A false alarm costs one command, and a miss costs the disk.
std::optional<Sign> sign_against(const Path& disk, const std::vector<Chain>& overlays) {
  std::error_code ignored;
  const auto written = [&](const Path& file) { return fs::last_write_time(file, ignored); };
  const auto rank = [&](const Chain& chain) { return std::pair(chain.size(), written(chain[0])); };
  const Chain* top = nullptr;
  for (const Chain& chain : overlays) {
    if (!has_file(std::span(chain).subspan(1), disk)) continue;
    if (top == nullptr || rank(*top) < rank(chain)) top = &chain;
  }
  if (top != nullptr) return Sign{"has an overlay, as after a snapshot", top->front()};
  if (!fs::is_regular_file(disk, ignored)) return std::nullopt;
  const Path newest = std::ranges::max(chain_of(disk), {}, written);
  if (newest == disk) return std::nullopt;
  return Sign{"is older than its backing file, as after a commit", newest};
}

// A guest can give its raw disk a header, so each file that one names must be allowed too.
void set_file(pugi::xml_node disk, const Path& old, const Path& file, const Allowed& allowed) {
  if (!file.is_absolute() || !file_id(file) || fs::is_directory(file))
    throw Error(Error::kInvalid, "{:.200} is not the full path of an image here", file.string());
  const bool was_raw = !!disk.select_node("driver[@type='raw']");
  const Chain known = was_raw ? Chain{old} : chain_of(old);
  for (const Path& layer : chain_of(file)) {
    if (has_file(known, layer)) break;
    const std::string access = (layer == file ? "write " : "read ") + layer.string();
    if (const std::string reason = why_forbidden(access, allowed); !reason.empty())
      throw Error(Error::kInvalid, "this host {}", reason);
  }
  const bool is_block = fs::is_block_file(file);
  disk.attribute("type") = is_block ? "block" : "file";
  disk.child("driver").attribute("type") = header_of(file) ? "qcow2" : "raw";
  disk.remove_child("backingStore");
  pugi::xml_node source = disk.child("source");
  source.remove_attributes();
  source.append_attribute(is_block ? "dev" : "file") = file.c_str();
}

}  // namespace

void update_disks(virConnectPtr connection, pugi::xml_node domain,
                  const proto::DefineDomain& request, const std::string& host,
                  const Allowed& allowed) {
  std::map<std::string, Path> files;
  for (const auto& found : domain.select_nodes("devices/disk[source][not(readonly)]")) {
    const std::string target = found.node().child("target").attribute("dev").value();
    const Path& old = files[target] = path_of_layer(connection, found.node());
    const auto given = request.disks().find(target);
    if (given != request.disks().end() && given->second != old)
      set_file(found.node(), old, given->second, allowed);
  }
  std::string causes, options;
  const auto add_option = [&](const std::string& target, const std::string& file) {
    options += fmt::format(" --disk {}='{}'", target, absl::StrReplaceAll(file, {{"'", "'\\''"}}));
  };
  for (const auto& [target, file] : request.disks()) {
    if (!files.contains(target))
      throw Error(Error::kInvalid, "it writes to no disk {:.30}", target);
    add_option(target, file);
  }
  if (files.size() == request.disks().size()) return;
  const std::vector<Chain> overlays = overlays_beside(files);
  for (const auto& [target, file] : files) {
    const auto sign = sign_against(file, overlays);
    if (!sign || request.disks().contains(target)) continue;
    causes += fmt::format("{}{} {}", causes.empty() ? "" : "; ", target, sign->cause);
    add_option(target, sign->likely);
  }
  if (causes.empty()) return;
  throw Error(Error::kConflict,
              "its definition may be out of date: {}. Name the file that the guest wrote last, "
              "most likely with `gangway vm settle {} --on {}{}`",
              causes, request.definition().name(), host, options);
}

}  // namespace gangway::libvirt
