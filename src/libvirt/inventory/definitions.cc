#include "libvirt/inventory/definitions.h"

#include <dlfcn.h>
#include <fcntl.h>

#include "base/absent.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/inventory/checkpoints.h"
#include "libvirt/storage/belongings.h"
#include "libvirt/storage/variables_file.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr char kAutostarts[] = "/etc/libvirt/qemu/autostart";
constexpr char kSnapshots[] = "/var/lib/libvirt/qemu/snapshot";
constexpr size_t kSpareRoom = 64 * kKiB;  // for whatever else is written at the same time

Path once_link_of(const std::string& name) { return Path(kAutostarts) / (name + ".xml.once"); }

// Null before libvirt 11.2.
template <typename Value>
auto once_call(const char* name) {
  return reinterpret_cast<int (*)(virDomainPtr, Value)>(::dlsym(RTLD_DEFAULT, name));
}

bool knows_autostart_once() { return once_call<int>("virDomainSetAutostartOnce") != nullptr; }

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

// libvirt writes a new file each time, which also changes the file's directory.
uint64_t stamp_of_file(const Path& file) {
  const auto found = stat_or_absent(file, AT_SYMLINK_NOFOLLOW);
  if (!found) return 0;
  return found->st_mtim.tv_sec * uint64_t{1'000'000'000} + found->st_mtim.tv_nsec + found->st_ino;
}

guest::DomainHost::Stamp stamp_of(const std::string& name) {
  const std::string file = name + ".xml";
  return {.definition =
              stamp_of_file(Path(kDefinitions) / file) + stamp_of_file(once_link_of(name)) +
              stamp_of_file(Path(kCheckpoints) / name) + stamp_of_file(Path(kSnapshots) / name),
          .autostart = stamp_of_file(Path(kAutostarts) / file) != 0};
}

// The time is read first, so it is never later than that of the text.
proto::BootDisks boot_disks_of(const std::string& name) {
  const Path file = Path(kDefinitions) / (name + ".xml");
  proto::BootDisks disks;
  const auto found = stat_or_absent(file);
  const pugi::xml_document xml = read_xml_or_absent(file);
  if (!found || !xml.child("domain")) return disks;
  std::string places;
  for (const auto& place : xml.select_nodes(
           "domain/devices/disk[not(readonly)]/source/@*[name()='file' or name()='dev' or "
           "name()='name' or name()='pool' or name()='volume']"))
    places += fmt::format("{}\n", place.attribute().value());
  disks.set_digest(page::hash_text(places) | 1);
  disks.set_defined_unix_ns(found->st_mtim.tv_sec * int64_t{1'000'000'000} +
                            found->st_mtim.tv_nsec);
  return disks;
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

bool has_autostart_once(const DomainHandle& domain) {
  int once = 0;
  if (knows_autostart_once() && fs::is_symlink(once_link_of(virDomainGetName(domain.get()))))
    check(once_call<int*>("virDomainGetAutostartOnce")(domain.get(), &once));
  return once != 0;
}

// A domain that was here before may have left its link, which libvirt would heed after a restart.
void give_autostart_once(const DomainHandle& domain, bool once) {
  if (!knows_autostart_once() || !is_defined(domain)) return;
  if (!has_autostart_once(domain)) {
    if (!fs::remove(once_link_of(virDomainGetName(domain.get()))) && !once) return;
    refuse_if_arriving(domain);
    if (once) check(once_call<int>("virDomainSetAutostartOnce")(domain.get(), 1));
  }
  sync_definitions();
}

void define(virConnectPtr connection, const std::string& xml) {
  require_room_to_define(xml.size());
  const DomainHandle defined(check(virDomainDefineXML(connection, xml.c_str())));
  sync_definitions();
}

void define_with_its_variables(virConnectPtr connection, const std::string& xml) {
  define(connection, xml);
  const pugi::xml_document sent = parse_xml(xml);
  const Path own = variables_file_of(sent.first_child());
  const DomainHandle domain = get_domain(connection, sent.first_child().child_value("uuid"));
  const Path chosen = variables_file_of(versions_of(domain).last_child());
  if (chosen == own || !fs::exists(own)) return;
  throw Error(Error::kNoRoom,
              "this host's libvirt chooses other firmware, which would not have its variables; "
              "name its loader and its nvram with `virsh edit`");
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
