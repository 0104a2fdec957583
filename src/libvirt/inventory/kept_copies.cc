#include "libvirt/inventory/kept_copies.h"

#include <spdlog/spdlog.h>

#include "libvirt/checks/arrival_claim.h"
#include "libvirt/checks/left_state.h"
#include "libvirt/checks/neighbours.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/inventory/checkpoints.h"
#include "libvirt/inventory/definitions.h"
#include "libvirt/storage/kept_state.h"
#include "libvirt/storage/state_files.h"
#include "libvirt/storage/tpm.h"
#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr char kManagedSaves[] = "/var/lib/libvirt/qemu/save";
constexpr char kStateOfDisplaced[] = ".displaced-state";  // a note with DomainFiles
constexpr char kDisplaced[] = ".displaced";               // a note with the path of its copy

// The image stays in libvirt's directory, which may be a file system of its own.
Path set_managed_save_aside(const DomainHandle& domain) {
  const Path image = managed_save_of(domain);
  const Path kept = fmt::format("{}.kept-{:x}", image.string(), stamp_of_file(image));
  if (!fs::exists(kept)) fs::create_hard_link(image, kept);
  sync_directory(kManagedSaves);
  check(virDomainManagedSaveRemove(domain.get(), 0));
  sync_directory(kManagedSaves);
  return kept;
}

Path keep_definition(const DomainHandle& domain) {
  const std::vector<Checkpoint> checkpoints = checkpoints_of(domain);
  // libvirt may delete this host's state of the TPM.
  auto files = files_of_tpms(versions_of(domain));
  files["domain.xml"] = xml_of(domain, VIR_DOMAIN_XML_INACTIVE | VIR_DOMAIN_XML_SECURE);
  if (has_autostart(domain)) files["autostart"] = "";
  if (has_autostart_once(domain)) files["autostart-once"] = "";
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
  return keep(uuid_of(domain.get()), files);
}

std::string and_managed_save(const Path& folder, const DomainHandle& domain) {
  if (check(virDomainHasManagedSaveImage(domain.get(), 0)) == 0) return folder;
  return folder.string() + ", and its managed save is " + set_managed_save_aside(domain).string();
}

// Their names put parents first.
void put_back_history(const DomainHandle& domain, const Path& folder) {
  for (const Path& file :
       std::set<Path>(fs::directory_iterator(folder), fs::directory_iterator())) {
    const std::string name = file.filename();
    if (name.starts_with("checkpoint-")) {
      virDomainCheckpointFree(check(virDomainCheckpointCreateXML(
          domain.get(), read_file(file).c_str(), VIR_DOMAIN_CHECKPOINT_CREATE_REDEFINE)));
    } else if (name.starts_with("snapshot-")) {
      const unsigned current =
          name.ends_with("-current.xml") ? VIR_DOMAIN_SNAPSHOT_CREATE_CURRENT : 0;
      virDomainSnapshotFree(check(virDomainSnapshotCreateXML(
          domain.get(), read_file(file).c_str(), VIR_DOMAIN_SNAPSHOT_CREATE_REDEFINE | current)));
    }
  }
}

bool have_same_disks(const std::string& one, const std::string& other) {
  const auto disks_of = [](const std::string& text) {
    const pugi::xml_document xml = parse_xml(text);
    return written_disks_of(xml.child("domain"));
  };
  return disks_of(one) == disks_of(other);
}

// The guest may have got a snapshot since it left this host. Its old definition would then write to
// the base image, so it is defined as it runs.
void define_displaced(virConnectPtr connection, const std::string& uuid, const Path& folder) {
  std::string text = read_file(folder / "domain.xml");
  const ArrivalClaim claim(text);
  const DomainHandle arrived = find_domain(connection, uuid);
  if (arrived) {
    const std::string live = xml_of(arrived, VIR_DOMAIN_XML_SECURE | VIR_DOMAIN_XML_MIGRATABLE);
    if (!have_same_disks(text, live)) text = live;
  }
  const pugi::xml_document xml = parse_xml(text);
  const char* name = xml.first_child().child_value("name");
  if ((!arrived && DomainHandle(virDomainLookupByName(connection, name))) ||
      is_file_of_another(connection, uuid, variables_file_of(xml.first_child()))) {
    spdlog::warn("another domain has its name or variables now, so it stays in {}",
                 folder.string());
    return;
  }
  if (!arrived && fs::exists(note_of(uuid, kStateOfDisplaced)))
    set_left_state_aside(connection, xml.first_child(), Allowed{"/"});  // it is this host's own XML
  put_back_state(xml.first_child(), kStateOfDisplaced);
  define(connection, text);
  const DomainHandle domain = get_domain(connection, uuid);
  set_autostart(domain, fs::exists(folder / "autostart"));
  give_autostart_once(domain, fs::exists(folder / "autostart-once"));
  if (!arrived) put_back_history(domain, folder);
  spdlog::info("no move has replaced this host's definition, so it is back: uuid={}", uuid);
}

}  // namespace

Path managed_save_of(const DomainHandle& domain) {
  return Path(kManagedSaves) / fmt::format("{}.save", virDomainGetName(domain.get()));
}

std::string keep_copy(const DomainHandle& domain) {
  return and_managed_save(keep_definition(domain), domain);
}

// libvirt might delete a TPM's state that is shared, which is the guest's.
std::string prepare_to_undefine(const DomainHandle& domain) {
  const pugi::xml_document versions = versions_of(domain);
  for (const pugi::xml_node xml : versions.children("domain")) {
    if (!why_tpm_is_unmovable(xml).empty()) return "";
  }
  return is_defined(domain) ? keep_copy(domain) : "";
}

std::string displace(const DomainHandle& domain) {
  const std::string uuid = uuid_of(domain.get());
  const Path folder = keep_definition(domain);
  replace_file(note_of(uuid, kStateOfDisplaced),
               read_state_files(parse_xml(xml_of(domain)).first_child()).SerializeAsString());
  replace_file(note_of(uuid, kDisplaced), folder.native());
  std::string where = and_managed_save(folder, domain);
  undefine(domain);
  return where;
}

std::vector<std::string> find_displaced() {
  std::vector<std::string> uuids;
  std::error_code none;
  for (const Path& note : fs::directory_iterator(kCopies, none)) {
    if (note.extension() == kDisplaced) uuids.push_back(note.stem());
  }
  return uuids;
}

void adopt_displaced(virConnectPtr connection, const std::string& uuid,
                     void (*park_autostart)(const std::string&)) {
  if (!fs::exists(note_of(uuid, kDisplaced))) return;
  if (const DomainHandle domain = find_domain(connection, uuid); domain && !is_defined(domain)) {
    define_displaced(connection, uuid, read_file(note_of(uuid, kDisplaced)));
    park_autostart(virDomainGetName(domain.get()));
  }
  remove_note(uuid, kStateOfDisplaced);  // the guest has brought newer state
}

void restore_displaced(virConnectPtr connection, const std::string& uuid) {
  if (!fs::exists(note_of(uuid, kDisplaced)) || fs::exists(Path(kMoveFiles) / uuid)) return;
  const DomainHandle domain = find_domain(connection, uuid);
  if (domain && is_arriving(virDomainGetName(domain.get()))) return;
  if (!domain || !is_defined(domain))
    define_displaced(connection, uuid, read_file(note_of(uuid, kDisplaced)));
  for (const char* kind : {kDisplaced, kStateOfDisplaced}) remove_note(uuid, kind);
}

}  // namespace gangway::libvirt
