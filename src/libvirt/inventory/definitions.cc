#include "libvirt/inventory/definitions.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>

#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/inventory/checkpoints.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/tpm.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr char kAutostarts[] = "/etc/libvirt/qemu/autostart";
constexpr char kSnapshots[] = "/var/lib/libvirt/qemu/snapshot";
constexpr char kManagedSaves[] = "/var/lib/libvirt/qemu/save";
constexpr char kCopies[] = "/var/lib/libvirt/gangway";
constexpr size_t kSpareRoom = 64 * kKiB;  // for whatever else is written at the same time

// libvirt writes a new file each time, which also changes the file's directory.
uint64_t stamp_of_file(const Path& file) {
  struct stat status{};
  if (::lstat(file.c_str(), &status) != 0) return 0;
  return status.st_mtim.tv_sec * uint64_t{1'000'000'000} + status.st_mtim.tv_nsec + status.st_ino;
}

// A copy is a folder that is named for its content. So none is overwritten by another, and a
// definition that is refused again and again does not fill the disk.
Path keep(const std::string& uuid, const std::map<std::string, std::string>& files) {
  std::string all;
  for (const auto& [name, content] : files) all += name + content;
  const Path folder = Path(kCopies) / uuid / fmt::format("{:016x}", page::hash_text(all));
  fs::create_directories(folder);
  fs::permissions(kCopies, fs::perms::owner_all);  // a definition may have a display's password
  for (const auto& [name, content] : files) replace_file(folder / name, content);
  for (const Path& each : {folder.parent_path(), Path(kCopies), Path(kCopies).parent_path()})
    sync_directory(each);
  return folder;
}

// The image stays in libvirt's directory, which may be a file system of its own.
Path set_managed_save_aside(const DomainHandle& domain) {
  const Path image = Path(kManagedSaves) / fmt::format("{}.save", virDomainGetName(domain.get()));
  const Path kept = fmt::format("{}.kept-{:x}", image.string(), stamp_of_file(image));
  if (!fs::exists(kept)) fs::create_hard_link(image, kept);
  sync_directory(kManagedSaves);
  check(virDomainManagedSaveRemove(domain.get(), 0));
  sync_directory(kManagedSaves);
  return kept;
}

std::map<std::string, std::string> files_of_tpm(const Path& state) {
  std::map<std::string, std::string> files;
  if (!is_on_local_storage(state)) return files;
  if (fs::is_regular_file(state)) files["tpm"] = read_file(state);
  if (!fs::is_directory(state)) return files;
  for (const auto& entry : fs::recursive_directory_iterator(state)) {
    const std::string name = entry.path().filename();
    if (entry.is_regular_file() && name.starts_with("tpm")) files[name] = read_file(entry);
  }
  return files;
}

// If libvirt cannot write an active domain's first definition, it forgets that domain.
void require_room_to_define(size_t xml_bytes) try {
  const Path directory = kDefinitions;  // libvirt makes it for its first domain
  File::open(fs::exists(directory) ? directory : directory.parent_path(), O_WRONLY | O_TMPFILE)
      .write(as_bytes(std::string(2 * xml_bytes + kSpareRoom, ' ')));
} catch (const Error& error) {
  if (error.kind() == Error::kNoRoom) throw;  // any other may not be libvirt's too
}

// libvirt syncs the files that it writes, but not their directories.
void sync_definitions() {
  for (const Path& directory : {Path(kAutostarts), Path(kDefinitions), Path(kDefinitions) / ".."}) {
    if (fs::exists(directory)) sync_directory(directory);
  }
}

}  // namespace

guest::DomainHost::Stamp stamp_of(const std::string& name) {
  const std::string file = name + ".xml";
  return {.definition = stamp_of_file(Path(kDefinitions) / file) +
                        stamp_of_file(Path(kCheckpoints) / name) +
                        stamp_of_file(Path(kSnapshots) / name),
          .autostart = stamp_of_file(Path(kAutostarts) / file) != 0};
}

bool is_defined(const DomainHandle& domain) {
  return check(virDomainIsPersistent(domain.get())) != 0;
}

bool has_autostart(const DomainHandle& domain) {
  int autostart = 0;
  check(virDomainGetAutostart(domain.get(), &autostart));
  return autostart != 0;
}

void set_autostart(const DomainHandle& domain, bool autostart) {
  if (is_defined(domain) && has_autostart(domain) != autostart) {
    refuse_if_arriving(domain);
    check(virDomainSetAutostart(domain.get(), autostart ? 1 : 0));
  }
  sync_definitions();
}

void define(virConnectPtr connection, const std::string& xml) {
  require_room_to_define(xml.size());
  const DomainHandle defined(check(virDomainDefineXML(connection, xml.c_str())));
  sync_definitions();
}

std::string keep_copy(const DomainHandle& domain) {
  const std::vector<Checkpoint> checkpoints = checkpoints_of(domain);
  // libvirt may delete this host's state of the TPM.
  auto files = files_of_tpm(state_of_tpm(parse_xml(xml_of(domain)).child("domain")));
  files["domain.xml"] = xml_of(domain, VIR_DOMAIN_XML_INACTIVE | VIR_DOMAIN_XML_SECURE);
  if (has_autostart(domain)) files["autostart"] = "";
  for (size_t i = 0; i < checkpoints.size(); ++i) {
    files[fmt::format("checkpoint-{:04}.xml", i + 1)] =
        take(virDomainCheckpointGetXMLDesc(checkpoints[i].get(), VIR_DOMAIN_CHECKPOINT_XML_SECURE));
  }
  size_t number = 0;
  for (const auto& snapshot : snapshots_of(domain)) {
    const bool is_current = check(virDomainSnapshotIsCurrent(snapshot.get(), 0)) != 0;
    files[fmt::format("snapshot-{:04}{}.xml", ++number, is_current ? "-current" : "")] =
        take(virDomainSnapshotGetXMLDesc(snapshot.get(), VIR_DOMAIN_SNAPSHOT_XML_SECURE));
  }
  std::string where = keep(uuid_of(domain.get()), files);
  if (check(virDomainHasManagedSaveImage(domain.get(), 0)) != 0)
    where += ", and its managed save is " + set_managed_save_aside(domain).string();
  return where;
}

// No domain is moved whose TPM's state is shared, since libvirt might delete the guest's with it.
std::string prepare_to_undefine(const DomainHandle& domain) {
  const pugi::xml_document xml = parse_xml(xml_of(domain));
  const bool may = is_defined(domain) && why_tpm_is_unmovable(xml.child("domain")).empty();
  return may ? keep_copy(domain) : "";
}

void undefine(const DomainHandle& domain) {
  // The firmware's variables and the TPM's state may be on storage that the new host shares.
  constexpr unsigned kFlags = VIR_DOMAIN_UNDEFINE_KEEP_NVRAM | VIR_DOMAIN_UNDEFINE_KEEP_TPM |
                              VIR_DOMAIN_UNDEFINE_SNAPSHOTS_METADATA |
                              VIR_DOMAIN_UNDEFINE_CHECKPOINTS_METADATA;
  if (domain && is_defined(domain)) {
    refuse_if_arriving(domain);
    check(virDomainUndefineFlags(domain.get(), kFlags));
  }
  sync_definitions();
}

}  // namespace gangway::libvirt
