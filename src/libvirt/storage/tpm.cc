#include "libvirt/storage/tpm.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>

#include "base/units.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/identity.h"

namespace gangway::libvirt {

constexpr char kBackend[] = "devices/tpm/backend[@type='emulator']";

std::string with_lasting_tpm(const std::string& xml) {
  const pugi::xml_document copy = parse_xml(xml);
  pugi::xml_node backend = copy.child("domain").select_node(kBackend).node();
  if (!backend) return xml;
  backend.remove_attribute("persistent_state");
  backend.append_attribute("persistent_state") = "yes";
  return print_xml(copy.child("domain"));
}

bool has_emulated_tpm(pugi::xml_node domain) { return !!domain.select_node(kBackend); }

bool has_state_of_other_version(pugi::xml_node domain, pugi::xml_node running) {
  const auto folder_of = [](pugi::xml_node xml) {
    return Path(xml.select_node("devices/tpm/backend[@version='1.2']") ? "tpm1.2" : "tpm2");
  };
  return folder_of(domain) != folder_of(running) &&
         storage_identity(state_of_tpm(domain) / folder_of(domain));
}

Path state_of_tpm(pugi::xml_node domain) {
  const pugi::xml_attribute chosen =
      domain.select_node(kBackend).node().child("source").attribute("path");
  return chosen ? chosen.value() : Path(kTpms) / domain.child_value("uuid");
}

// Linux reports a failed write once, and then counts those pages as clean. So a later sync, even by
// another daemon, succeeds and writes nothing. This makes each page dirty again but changes no
// byte, since the guest may be writing too.
static void write_again(const Path& path) {
  constexpr uint64_t kMostBytes = 64 * kMiB;  // no state is so large
  const File file = File::open(path, O_RDWR | O_NOFOLLOW | O_NONBLOCK);
  if (const size_t size = std::min(file.size(), kMostBytes); size > 0) {
    void* pages = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.descriptor(), 0);
    if (pages == MAP_FAILED) throw system_error("mapping " + path.string());
    const absl::Cleanup unmap = [&] { ::munmap(pages, size); };
    if (::madvise(pages, size, MADV_POPULATE_WRITE) != 0)
      throw system_error("writing " + path.string() + " again");
  }
  file.sync();
}

void sync_tree(const Path& state) {
  namespace fs = std::filesystem;
  const auto sync = [](const Path& path) {
    const auto type = fs::symlink_status(path).type();
    if (type == fs::file_type::regular) write_again(path);
    if (type == fs::file_type::directory)
      File::open(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK).sync();
  };
  if (fs::is_directory(state)) {
    for (const auto& entry : fs::recursive_directory_iterator(state)) sync(entry);
  }
  sync(state);
  sync(state.parent_path());
}

std::string identity_of_tpm(pugi::xml_node domain) {
  return domain.select_node(kBackend) ? storage_identity(state_of_tpm(domain)).value_or("") : "";
}

std::string why_tpm_is_unmovable(pugi::xml_node domain) {
  const std::string identity = identity_of_tpm(domain);
  if (identity.empty()) return "";
  if (!is_local_storage(identity)) return kSharedTpm;
  if (is_on_own_disk(state_of_tpm(domain))) return "";
  return "its TPM's state is on a file system that may be shared, where libvirt would delete it; "
         "keep it on ext4, XFS, btrfs or ZFS";
}

}  // namespace gangway::libvirt
