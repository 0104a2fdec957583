#include "libvirt/migration/variables.h"

#include <fcntl.h>

#include "base/error.h"
#include "base/guarded_file.h"
#include "libvirt/checks/own_files.h"
#include "libvirt/checks/variables_links.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/qcow2.h"
#include "libvirt/storage/variables_file.h"
#include "page/compression.h"

namespace gangway::libvirt::variables {
namespace {

namespace fs = std::filesystem;

constexpr char kPath[] = "variables-path";
constexpr char kContent[] = "variables";
constexpr size_t kMaxBytes = 8 * kMiB;  // OVMF's has 528 KiB

Path path_in(std::string_view xml) { return variables_file_of(parse_xml(xml).child("domain")); }

// This runs as root, and the source may have put a link in the file's place since its check. So it
// returns false, and writes nothing, unless `path` is still a file's real name.
bool overwrite(const Path& path, std::string_view content) {
  const File found = File::open(path, O_PATH);
  const Path pinned = fmt::format("/proc/self/fd/{}", found.descriptor());
  if (fs::read_symlink(pinned) != path || !fs::is_regular_file(pinned)) return false;
  // After a failed sync, only the cache may have that content. A file server's client drops it.
  const bool writes = is_on_local_storage(pinned) || read_file(pinned) != content;
  const File file = File::open(pinned, writes ? O_WRONLY : O_RDONLY);
  if (writes) {
    file.write(as_bytes(content));  // in place, since QEMU has it open
    fs::resize_file(pinned, content.size());
  }
  file.sync();
  sync_directory(path.parent_path());
  return true;
}

}  // namespace

std::string read(std::string_view xml) {
  const pugi::xml_document document = parse_xml(xml);
  const pugi::xml_node domain = document.child("domain");
  if (const std::string reason = why_variables_stay(domain); !reason.empty())
    throw Error(Error::kConflict, "{}", reason);
  const Path path = variables_file_of(domain);
  return has_raw_variables(domain) && fs::is_regular_file(path) ? read_guarded(path, kMaxBytes)
                                                                : "";
}

void expect(const Path& directory, std::string_view xml, const Allowed& allowed) {
  const Path path = path_in(xml);
  if (path.empty()) return;
  if (const std::string reason = why_variables_are_out_of_reach(path); !reason.empty())
    throw Error(Error::kNoRoom, "{}", reason);  // so that another host is tried
  const Path real = resolve_guarded(path);
  // A link may be newer than the check of the XML. No other host can make one in libvirt's own.
  if (real != path && path.parent_path() != kVariablesDirectory) {
    const std::string reason = why_forbidden("write " + real.string(), allowed);
    if (!reason.empty()) throw Error(Error::kCorrupt, "this host {}", reason);
  }
  replace_unsynced_file(directory / kPath, real.native());
}

void receive(const Path& directory, std::string_view content) {
  if (content.empty() || !fs::exists(directory / kPath)) return;
  if (fs::file_size(read_file(directory / kPath)) != content.size())
    throw Error(Error::kCorrupt, "its firmware variables have another size here");
  check_names_no_file(content);
  replace_unsynced_file(directory / kContent, content);
}

void receive_if_lacking(const Path& directory, const proto::DomainOffer& offer,
                        const SmallBlocks& sent) {
  if (!fs::exists(directory / kPath)) return;
  const pugi::xml_document xml = parse_xml(offer.xml());
  const pugi::xml_node domain = xml.child("domain");
  const auto block = sent.find(has_writable_loader(domain) ? "system.flash0" : "system.flash1");
  if (block == sent.end() || !has_raw_variables(domain)) return;
  const std::string_view flash = block->second;
  const Path path = read_file(directory / kPath);
  if (offer.variables().bytes() == 0 && !is_on_local_storage(path)) return;
  if (read_guarded(path, kMaxBytes) != flash) receive(directory, flash);
}

void install(const Path& directory) {
  if (!fs::exists(directory / kContent)) return;
  const Path path = read_file(directory / kPath);
  const std::string content = read_file(directory / kContent);
  const bool is_written = fs::file_size(path) == content.size() && overwrite(path, content);
  fs::remove(directory / kContent);
  // QEMU still has the right file, and writes it when it runs.
  if (!is_written)
    throw Error(Error::kCorrupt, "{:.200} was replaced during the move", path.string());
}

proto::VariablesFile copy_of(std::string_view xml) {
  proto::VariablesFile copy;
  const Path path = path_in(xml);
  const auto identity = path.empty() ? std::nullopt : storage_identity(path);
  if (!identity || !is_local_storage(*identity)) return copy;
  if (!fs::is_regular_file(path) || fs::file_size(path) > kMaxBytes) return copy;
  const std::string content = read_guarded(path, kMaxBytes);
  const Buffer packed = page::compress(Buffer::copy_of(as_bytes(content)), page::Effort::kCore);
  copy.set_identity(*identity);
  copy.set_content(std::string(as_text(packed.span())));
  copy.set_bytes(content.size());
  return copy;
}

bool write_copy(const Path& directory, const proto::VariablesFile& copy) {
  if (copy.bytes() == 0 || !fs::exists(directory / kPath)) return false;
  if (copy.bytes() > kMaxBytes)
    throw Error(Error::kCorrupt, "its firmware variables are too large");
  const Path path = read_file(directory / kPath);
  const auto identity = storage_identity(path);
  if (!identity || !is_local_storage(*identity) || *identity == copy.identity()) return false;
  const Buffer unpacked = page::decompress(Buffer::copy_of(as_bytes(copy.content())), copy.bytes());
  const std::string_view content = as_text(unpacked.span());
  check_names_no_file(content);
  if (!overwrite(path, content))
    throw Error(Error::kCorrupt, "{:.200} was replaced during the move", path.string());
  return true;
}

}  // namespace gangway::libvirt::variables
