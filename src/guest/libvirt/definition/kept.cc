#include "guest/libvirt/definition/kept.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <thread>

#include "guest/libvirt/definition/description.h"
#include "guest/libvirt/definition/moved_disks.h"
#include "guest/libvirt/definition/tpm.h"
#include "guest/libvirt/hold.h"
#include "guest/libvirt/obstacles.h"
#include "page/digest.h"

namespace gangway::guest::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr char kDefinitions[] = "/etc/libvirt/qemu";
constexpr char kAutostarts[] = "/etc/libvirt/qemu/autostart";
constexpr char kStates[] = "/run/libvirt/qemu";
constexpr char kCheckpoints[] = "/var/lib/libvirt/qemu/checkpoint";
constexpr char kSnapshots[] = "/var/lib/libvirt/qemu/snapshot";
constexpr char kManagedSaves[] = "/var/lib/libvirt/qemu/save";
constexpr char kCopies[] = "/var/lib/libvirt/gangway";
// The store takes 32 KiB of a domain. A checkpoint needs about 20 bytes of that.
constexpr size_t kMaxPackedCheckpoints = 20 * kKiB;
constexpr size_t kMaxCheckpointsXml = kMiB;
constexpr size_t kSpareRoom = 64 * kKiB;  // for whatever else is written at the same time
constexpr Duration kSnapshotWait = 3s;    // the caller then tries again

// libvirt writes a new file each time, which also changes the file's directory.
uint64_t stamp_of_file(const Path& file) {
  struct stat status{};
  if (::lstat(file.c_str(), &status) != 0) return 0;
  return status.st_mtim.tv_sec * uint64_t{1'000'000'000} + status.st_mtim.tv_nsec + status.st_ino;
}

using Checkpoint = std::unique_ptr<virDomainCheckpoint, int (*)(virDomainCheckpointPtr)>;

std::vector<Checkpoint> checkpoints_of(const DomainHandle& domain) {  // parents first
  virDomainCheckpointPtr* found = nullptr;
  const int count = check(
      virDomainListAllCheckpoints(domain.get(), &found, VIR_DOMAIN_CHECKPOINT_LIST_TOPOLOGICAL));
  const auto array = own(found, free);
  std::vector<Checkpoint> checkpoints;
  checkpoints.reserve(count);
  for (int i = 0; i < count; ++i) checkpoints.emplace_back(found[i], virDomainCheckpointFree);
  return checkpoints;
}

using Snapshot = std::unique_ptr<virDomainSnapshot, int (*)(virDomainSnapshotPtr)>;

std::vector<Snapshot> snapshots_of(const DomainHandle& domain) {  // parents first
  virDomainSnapshotPtr* found = nullptr;
  const int count =
      check(virDomainListAllSnapshots(domain.get(), &found, VIR_DOMAIN_SNAPSHOT_LIST_TOPOLOGICAL));
  const auto array = own(found, free);
  std::vector<Snapshot> snapshots;
  snapshots.reserve(count);
  for (int i = 0; i < count; ++i) snapshots.emplace_back(found[i], virDomainSnapshotFree);
  return snapshots;
}

// A backup does not need the copy of the domain's XML that a checkpoint has.
std::string xml_of_checkpoints(const DomainHandle& domain) {
  std::string xml;
  for (const Checkpoint& checkpoint : checkpoints_of(domain))
    xml +=
        take(virDomainCheckpointGetXMLDesc(checkpoint.get(), VIR_DOMAIN_CHECKPOINT_XML_NO_DOMAIN));
  return xml;
}

std::string unpack_checkpoints(const proto::SavedDomain& saved) {
  if (saved.checkpoints().empty()) return "";
  proto::SavedDomain packed;
  packed.set_xml(saved.checkpoints());
  packed.set_xml_bytes(saved.checkpoints_bytes());
  return unpack_xml(packed);
}

// Another host has written them, and libvirt makes a file of each name.
std::vector<std::string> checked_checkpoints(const std::string& xml) {
  std::vector<std::string> checked;
  const pugi::xml_document document = parse_xml("<all>" + xml + "</all>");
  for (const pugi::xml_node checkpoint : document.first_child().children()) {
    if (checkpoint.select_node("*[local-name()='name'][contains(., '/')]|*[local-name()='domain']"))
      throw Error(Error::kCorrupt, "one of its checkpoints is not as libvirt writes them");
    checked.push_back(print_xml(checkpoint));
  }
  return checked;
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

std::string keep_copy(const DomainHandle& domain, const std::string& uuid,
                      const std::vector<Checkpoint>& checkpoints,
                      std::map<std::string, std::string> files = {}) {
  files["domain.xml"] = xml_of(domain, VIR_DOMAIN_XML_INACTIVE | VIR_DOMAIN_XML_SECURE);
  if (has_autostart(domain)) files["autostart"] = "";
  for (size_t i = 0; i < checkpoints.size(); ++i) {
    files[fmt::format("checkpoint-{:04}.xml", i + 1)] =
        take(virDomainCheckpointGetXMLDesc(checkpoints[i].get(), VIR_DOMAIN_CHECKPOINT_XML_SECURE));
  }
  size_t number = 0;
  for (const Snapshot& snapshot : snapshots_of(domain)) {
    const bool is_current = check(virDomainSnapshotIsCurrent(snapshot.get(), 0)) != 0;
    files[fmt::format("snapshot-{:04}{}.xml", ++number, is_current ? "-current" : "")] =
        take(virDomainSnapshotGetXMLDesc(snapshot.get(), VIR_DOMAIN_SNAPSHOT_XML_SECURE));
  }
  return keep(uuid, files);
}

std::map<std::string, std::string> files_of_tpm(const Path& state) {
  std::map<std::string, std::string> files;
  if (fs::is_regular_file(state)) files["tpm"] = read_file(state);
  if (!fs::is_directory(state)) return files;
  for (const auto& entry : fs::recursive_directory_iterator(state)) {
    const std::string name = entry.path().filename();
    if (entry.is_regular_file() && name.starts_with("tpm")) files[name] = read_file(entry);
  }
  return files;
}

// Those that were made since the domain's QEMU started are the guest's own, and no definition's.
std::vector<Checkpoint> earlier_checkpoints_of(const DomainHandle& domain) {
  std::vector<Checkpoint> checkpoints = checkpoints_of(domain);
  const Path pid_file = pid_file_of(virDomainGetName(domain.get()));
  struct stat started{};
  if (check(virDomainIsActive(domain.get())) == 0 || ::stat(pid_file.c_str(), &started) != 0)
    return checkpoints;
  std::erase_if(checkpoints, [&](const Checkpoint& checkpoint) {
    const pugi::xml_document xml = parse_xml(
        take(virDomainCheckpointGetXMLDesc(checkpoint.get(), VIR_DOMAIN_CHECKPOINT_XML_NO_DOMAIN)));
    return xml.first_child().child("creationTime").text().as_llong() >= started.st_mtime;
  });
  return checkpoints;
}

// Afterwards libvirt has neither earlier checkpoints nor a managed save of the domain.
std::string set_aside(const DomainHandle& domain, const std::string& uuid) {
  const bool is_defined = check(virDomainIsPersistent(domain.get())) != 0;
  const bool is_saved = check(virDomainHasManagedSaveImage(domain.get(), 0)) != 0;
  const std::vector<Checkpoint> checkpoints = earlier_checkpoints_of(domain);
  if (!is_defined && !is_saved && checkpoints.empty()) return "";
  std::string where = keep_copy(domain, uuid, checkpoints);
  if (is_saved) where += ", and its managed save is " + set_managed_save_aside(domain).string();
  for (size_t i = checkpoints.size(); i-- > 0;) {
    check(virDomainCheckpointDelete(checkpoints[i].get(),
                                    VIR_DOMAIN_CHECKPOINT_DELETE_METADATA_ONLY));
  }
  return where;
}

// libvirt's hook keeps the last XML of an arrival that has stopped before it was defined. Without
// that, a domain that does not run has no disks here.
std::string as_it_ran(virConnectPtr connection, const std::string& uuid) {
  if (const DomainHandle domain = find_domain(connection, uuid)) {
    std::string live = xml_of(domain, VIR_DOMAIN_XML_SECURE);
    if (parse_xml(live).child("domain").attribute("id")) return live;
  }
  const Path last = Path(kBesideLibvirt) / (uuid + ".last");
  return fs::exists(last) ? read_file(last) : "<domain/>";
}

// A snapshot chooses the definition that it will change as it begins, and moves the running disks
// only as it ends. Neither defining a domain nor reading its XML waits for it.
void await_snapshot(const DomainHandle& domain) {
  if (!domain) return;
  const Path file = Path(kStates) / fmt::format("{}.xml", virDomainGetName(domain.get()));
  constexpr Duration kInterval = 10ms;
  for (Duration waited{}; waited < kSnapshotWait; waited += kInterval) {
    pugi::xml_document status;
    status.load_file(file.c_str());
    if (!status.select_node("domstatus/job[@async='snapshot']")) return;
    std::this_thread::sleep_for(kInterval);
  }
  throw Error(Error::kUnknown, "libvirt is making a snapshot of it");
}

// Mends what began before the definition `written` existed. libvirt itself sees to what begins
// later, once the definition and the running domain agree.
void catch_up(virConnectPtr connection, const std::string& uuid, const DomainHandle& domain,
              std::string written, const proto::SavedDomain& saved) {
  while (true) {
    await_snapshot(domain);
    const std::string defined = xml_of(domain, VIR_DOMAIN_XML_INACTIVE | VIR_DOMAIN_XML_SECURE);
    std::string wanted = with_missed_disks(defined, written, saved, as_it_ran(connection, uuid));
    if (wanted == defined || wanted == written) return;
    const DomainHandle mended(check(virDomainDefineXML(connection, wanted.c_str())));
    written = std::move(wanted);
  }
}

}  // namespace

void require_room_to_define(size_t xml_bytes) try {
  const Path directory = kDefinitions;  // libvirt makes it for its first domain
  File::open(fs::exists(directory) ? directory : directory.parent_path(), O_WRONLY | O_TMPFILE)
      .write(as_bytes(std::string(2 * xml_bytes + kSpareRoom, ' ')));
} catch (const Error& error) {
  if (error.kind() == Error::kNoRoom) throw;  // any other may not be libvirt's too
}

DomainHost::Stamps stamps_of(const std::string& name) {
  const std::string file = name + ".xml";
  const uint64_t definition = stamp_of_file(Path(kDefinitions) / file);
  const uint64_t others =
      stamp_of_file(Path(kCheckpoints) / name) + stamp_of_file(Path(kSnapshots) / name);
  const bool autostart = stamp_of_file(Path(kAutostarts) / file) != 0;
  return {.definition = 2 * (definition + others) + (autostart ? 1 : 0),
          .transient = definition == 0 ? stamp_of_file(Path(kStates) / file) : 0};
}

uint64_t activity() {
  return stamp_of_file(kDefinitions) + stamp_of_file(kAutostarts) + stamp_of_file(kStates);
}

bool has_autostart(const DomainHandle& domain) {
  int autostart = 0;
  check(virDomainGetAutostart(domain.get(), &autostart));
  return autostart != 0;
}

void sync_definitions() {
  for (const Path directory : {kDefinitions, kAutostarts}) {
    if (fs::exists(directory)) sync_directory(directory);
  }
}

bool pack_checkpoints(const DomainHandle& domain, proto::SavedDomain& saved) {
  const std::string xml = xml_of_checkpoints(domain);
  if (xml.empty()) return true;
  proto::SavedDomain packed;
  pack_xml(xml, packed);
  if (xml.size() > kMaxCheckpointsXml || packed.xml().size() > kMaxPackedCheckpoints) return false;
  saved.set_checkpoints(packed.xml());
  saved.set_checkpoints_bytes(packed.xml_bytes());
  return true;
}

void note_snapshots(const DomainHandle& domain, proto::LibvirtDomain& described) {
  described.set_has_snapshots(check(virDomainSnapshotNum(domain.get(), 0)) > 0);
  if (described.has_snapshots())
    add_obstacle_to_moves(described, "it has snapshots, which libvirt does not migrate");
}

std::string prepare_to_undefine(const DomainHandle& domain, const std::string& uuid) {
  const pugi::xml_document xml = parse_xml(xml_of(domain));
  // libvirt deletes this host's state of the TPM, and the destination may not have synced its own.
  // No domain is moved whose state is shared, since the guest would be using that very state.
  if (check(virDomainIsPersistent(domain.get())) == 0 ||
      !why_tpm_is_unmovable(xml.child("domain")).empty()) {
    return "";
  }
  std::string where = keep_copy(domain, uuid, checkpoints_of(domain),
                                files_of_tpm(state_of_tpm(xml.child("domain"))));
  if (check(virDomainHasManagedSaveImage(domain.get(), 0)) != 0)
    where += ", and its managed save is " + set_managed_save_aside(domain).string();
  return where;
}

std::string replace_definition(virConnectPtr connection, const std::string& uuid,
                               const std::string& xml, const proto::SavedDomain& saved) {
  const std::vector<std::string> checkpoints = checked_checkpoints(unpack_checkpoints(saved));
  DomainHandle domain = find_domain(connection, uuid);
  if (!xml.empty()) await_snapshot(domain);
  // These are listed before they are copied, so that a later one is never removed.
  const bool is_removed = xml.empty() && domain && check(virDomainIsActive(domain.get())) == 0;
  const std::vector<Snapshot> snapshots =
      is_removed ? snapshots_of(domain) : std::vector<Snapshot>();
  const std::string kept = domain ? set_aside(domain, uuid) : "";
  if (!xml.empty()) {
    const std::string wanted = with_moved_disks(xml, saved, as_it_ran(connection, uuid));
    if (domain && check(virDomainIsPersistent(domain.get())) == 0)
      require_room_to_define(wanted.size());
    domain.reset(check(virDomainDefineXML(connection, wanted.c_str())));
    catch_up(connection, uuid, domain, wanted, saved);
    check(virDomainSetAutostart(domain.get(), saved.autostart() ? 1 : 0));
  } else if (domain && check(virDomainIsPersistent(domain.get())) != 0) {
    for (size_t i = snapshots.size(); i-- > 0;)
      check(virDomainSnapshotDelete(snapshots[i].get(), VIR_DOMAIN_SNAPSHOT_DELETE_METADATA_ONLY));
    // The firmware's variables and the TPM's state may be on storage that the new host shares.
    check(virDomainUndefineFlags(domain.get(),
                                 VIR_DOMAIN_UNDEFINE_KEEP_NVRAM | VIR_DOMAIN_UNDEFINE_KEEP_TPM));
  }
  sync_definitions();
  if (xml.empty()) domain = find_domain(connection, uuid);  // a transient one may have stopped
  if (!domain) return kept;
  for (const std::string& checkpoint : checkpoints) {
    virDomainCheckpointFree(check(virDomainCheckpointCreateXML(
        domain.get(), checkpoint.c_str(), VIR_DOMAIN_CHECKPOINT_CREATE_REDEFINE)));
  }
  return kept;
}

bool complete_definition(virConnectPtr connection, const std::string& uuid,
                         const proto::SavedDomain& saved, bool may_be_own) {
  const std::vector<std::string> checkpoints = checked_checkpoints(unpack_checkpoints(saved));
  const DomainHandle domain = find_domain(connection, uuid);
  await_snapshot(domain);
  if (!domain || check(virDomainIsPersistent(domain.get())) == 0) return false;
  // It may be the work of a daemon that died before it had caught up.
  if (may_be_own) catch_up(connection, uuid, domain, unpack_xml(saved), saved);
  if (saved.autostart()) check(virDomainSetAutostart(domain.get(), 1));
  sync_definitions();
  for (const std::string& checkpoint : checkpoints) {
    virDomainCheckpointFree(check(virDomainCheckpointCreateXML(
        domain.get(), checkpoint.c_str(), VIR_DOMAIN_CHECKPOINT_CREATE_REDEFINE)));
  }
  return true;
}

}  // namespace gangway::guest::libvirt
