#include "guest/libvirt/migration/variables.h"

#include <fcntl.h>

#include "base/error.h"
#include "guest/libvirt/definition/description.h"
#include "guest/libvirt/definition/storage.h"

namespace gangway::guest::libvirt::variables {
namespace {

namespace fs = std::filesystem;

constexpr char kPath[] = "variables-path";
constexpr char kContent[] = "variables";

// QEMU has the tables of an image in its memory, so only a raw file can be written behind its back.
bool is_raw(std::string_view xml) {
  return !parse_xml(xml).select_node("domain/os/nvram[@format!='raw']");
}

Path path_in(std::string_view xml) {
  const pugi::xml_document document = parse_xml(xml);
  const pugi::xml_node nvram = document.child("domain").child("os").child("nvram");
  const pugi::xml_attribute file = nvram.child("source").attribute("file");
  const Path path = file ? file.value() : pugi::xpath_query(".").evaluate_string(nvram);
  return path.is_absolute() ? path : Path();
}

}  // namespace

std::string obstacle(std::string_view xml) {
  const auto storage = is_raw(xml) ? std::nullopt : storage_identity(path_in(xml));
  if (!storage || !is_local_storage(*storage)) return "";
  return "it is suspended, and its firmware variables are in a qcow2 file that would stay behind; "
         "`virsh resume` it";
}

std::string read(std::string_view xml) {
  if (const std::string reason = obstacle(xml); !reason.empty())
    throw Error(Error::kConflict, "{}", reason);
  const Path path = path_in(xml);
  return is_raw(xml) && fs::is_regular_file(path) ? read_file(path) : "";
}

void expect(const Path& directory, std::string_view xml, const Allowed& allowed) {
  const Path path = path_in(xml);
  if (path.empty() || !is_raw(xml)) return;
  std::error_code hidden;  // a server may squash root
  Path real = fs::weakly_canonical(path, hidden);
  if (hidden) real = path;
  // A link may be newer than the check of the XML. No other host can make one in libvirt's own.
  if (real != path && path.parent_path() != "/var/lib/libvirt/qemu/nvram") {
    const std::string reason = why_forbidden("write " + real.string(), allowed);
    if (!reason.empty()) throw Error(Error::kCorrupt, "this host {}", reason);
  }
  replace_unsynced_file(directory / kPath, real.native());
}

void receive(const Path& directory, std::string_view content) {
  if (content.empty() || !fs::exists(directory / kPath)) return;
  if (fs::file_size(read_file(directory / kPath)) != content.size())
    throw Error(Error::kCorrupt, "its firmware variables have another size here");
  replace_unsynced_file(directory / kContent, content);
}

void install(const Path& directory) {
  if (!fs::exists(directory / kContent)) return;
  const Path path = read_file(directory / kPath);
  const std::string content = read_file(directory / kContent);
  // This runs as root, and the source may have put a link in the file's place since its check.
  const File found = File::open(path, O_PATH);
  const Path pinned = fmt::format("/proc/self/fd/{}", found.descriptor());
  if (fs::read_symlink(pinned) != path || !fs::is_regular_file(pinned) ||
      fs::file_size(pinned) != content.size()) {
    fs::remove(directory / kContent);  // QEMU still has the right file, and writes it when it runs
    throw Error(Error::kCorrupt, "{:.200} was replaced during the move", path.string());
  }
  if (read_file(pinned) != content) {
    const File file = File::open(pinned, O_WRONLY);  // in place, since QEMU has it open
    file.write(as_bytes(content));
    file.sync();
    sync_directory(path.parent_path());
  }
  fs::remove(directory / kContent);
}

}  // namespace gangway::guest::libvirt::variables
