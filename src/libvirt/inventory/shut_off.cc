#include "libvirt/inventory/shut_off.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/guarded_file.h"
#include "libvirt/checks/foreign_xml.h"
#include "libvirt/checks/left_state.h"
#include "libvirt/checks/own_files.h"
#include "libvirt/connection/xml.h"
#include "libvirt/inventory/checkpoints.h"
#include "libvirt/inventory/definitions.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/open_disks.h"
#include "libvirt/storage/qcow2.h"
#include "libvirt/storage/tpm.h"
#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxStateBytes =
    64 * kMiB;  // of one file; an Arm guest's variables are the largest

// Only files in libvirt's own places are sent, since the destination writes them as root. Each of
// these is empty if the domain has no such place.
Path own_variables_of(pugi::xml_node domain) {
  const Path path = variables_file_of(domain);
  return path.parent_path() == kVariablesDirectory && may_be_own_file(path) ? path : Path();
}

Path tpm_of(pugi::xml_node domain) {
  return domain.select_node("devices/tpm/backend[@type='emulator']") ? state_of_tpm(domain)
                                                                     : Path();
}

Path own_tpm_of(pugi::xml_node domain, const std::string& uuid) {
  return tpm_of(domain) == Path(kTpms) / uuid ? tpm_of(domain) : Path();
}

bool is_file_of_tpm(const Path& name) {
  return (name.parent_path() == "tpm2" || name.parent_path() == "tpm1.2") &&
         name.filename().native().starts_with("tpm");
}

void add_layers(virConnectPtr connection, pugi::xml_node disk, std::set<Path>& files) {
  const Path top = path_of_layer(connection, disk);
  if (!top.is_absolute()) return;  // it is on the network, or the drive is empty
  if (!disk.child("readonly")) files.insert(top);
  const std::string_view format = disk.child("driver").attribute("type").as_string("raw");
  if (format == "raw") return;
  if (format != "qcow2") throw Error(Error::kInvalid, "a disk has the format {}", format);
  // Where the XML names a backing file, libvirt heeds that and not the header.
  std::vector<Path> layers{top};
  pugi::xml_node below = disk.child("backingStore");
  for (; below.child("source"); below = below.child("backingStore"))
    layers.push_back(path_of_layer(connection, below));
  if (!below) {
    const std::vector<Path> rest = chain_of(layers.back());
    layers.insert(layers.end(), rest.begin() + 1, rest.end());
  }
  for (const Path& layer : layers) {
    if (layer != top) files.insert(layer);
    files.insert(header_of(layer).value_or(Qcow2Header()).data_file);
  }
}

void require_vacant(const Path& place, std::string_view what) {
  if (place.empty()) throw Error(Error::kCorrupt, "its definition has no place for {}", what);
  if (fs::exists(fs::symlink_status(place)))
    throw Error(Error::kConflict, "this host has {} at {} already", what, place.string());
}

// libvirt gives that directory to QEMU's user, and may have been told to change no other owner.
void write_variables(const Path& path, const std::string& content) {
  require_vacant(path, "firmware variables");
  check_names_no_file(content);
  replace_guarded(path, content);
  struct stat directory{};
  if (::stat(kVariablesDirectory, &directory) != 0 ||
      ::fchown(open_guarded(path, O_RDONLY).descriptor(), directory.st_uid, directory.st_gid) !=
          0) {
    throw system_error("giving QEMU " + path.string());
  }
  sync_tree(path);
}

// libvirt gives the files to swtpm's user as it starts the domain.
void write_tpm(const Path& folder, const proto::DomainFiles& files) {
  require_vacant(folder, "a TPM's state");
  for (const auto& [name, content] : files.tpm()) {
    if (!is_file_of_tpm(name)) throw Error(Error::kCorrupt, "{:.100} is no file of a TPM", name);
    for (const Path& above : {Path(kTpms), folder}) {
      if (fs::create_directory(above)) fs::permissions(above, fs::perms{0711});
    }
    ::mkdir((folder / name).parent_path().c_str(), 0700);
    replace_guarded(folder / name, content);
  }
  sync_tree(folder);
  sync_directory(Path(kTpms).parent_path());
}

}  // namespace

std::set<std::string> needs_for_same_files(virConnectPtr connection, pugi::xml_node domain) {
  std::set<Path> files;
  for (const Path& state : {variables_file_of(domain), tpm_of(domain)}) {
    if (storage_identity(state)) files.insert(state);
  }
  for (const Path& own :
       {own_variables_of(domain), own_tpm_of(domain, domain.child_value("uuid"))}) {
    if (is_on_local_storage(own)) files.erase(own);
  }
  for (const pugi::xml_node disk : domain.child("devices").children("disk"))
    add_layers(connection, disk, files);
  std::set<std::string> needs;
  for (const Path& file : files) {
    if (!file.is_absolute()) continue;
    const auto identity = storage_identity(file);
    if (!identity) throw Error(Error::kNotFound, "there is no {}", file.string());
    needs.insert(fmt::format("storage {} {}", *identity, file.string()));
  }
  return needs;
}

proto::DomainFiles read_domain_files(virConnectPtr connection, const std::string& uuid) {
  const DomainHandle domain = get_domain(connection, uuid);
  if (check(virDomainIsActive(domain.get())) != 0 ||
      check(virDomainHasManagedSaveImage(domain.get(), 0)) != 0) {
    throw Error(Error::kConflict, "it has been started");
  }
  const pugi::xml_document xml = parse_xml(xml_of(domain));
  proto::DomainFiles files;
  if (const Path path = own_variables_of(xml.first_child()); is_on_local_storage(path))
    files.set_variables(read_guarded(path, kMaxStateBytes));
  const Path tpm = own_tpm_of(xml.first_child(), uuid);
  if (!is_on_local_storage(tpm)) return files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(tpm)) {
    const Path name = entry.path().lexically_relative(tpm);
    if (is_regular_file(entry.symlink_status()) && is_file_of_tpm(name))
      (*files.mutable_tpm())[name.string()] = read_guarded(entry, kMaxStateBytes);
  }
  return files;
}

void define_shut_off(virConnectPtr connection, const proto::LibvirtDomain& domain,
                     const proto::SavedDomain& saved, const proto::DomainFiles& files,
                     const Allowed& allowed) {
  unpack_checkpoints(saved);
  const std::string text = checked_xml(connection, unpack_xml(saved), domain.uuid(), allowed);
  const pugi::xml_document xml = parse_xml(text);
  if (pugi::xpath_query("domain/name").evaluate_string(xml) != domain.name())
    throw Error(Error::kCorrupt, "the definition is of another domain");
  if (find_domain(connection, domain.uuid()) ||
      DomainHandle(virDomainLookupByName(connection, domain.name().c_str()))) {
    throw Error(Error::kConflict, "this host has a domain of that name or UUID");
  }
  set_left_state_aside(connection, xml.first_child(), allowed);
  if (files.has_variables())
    write_variables(own_variables_of(xml.first_child()), files.variables());
  if (!files.tpm().empty()) write_tpm(own_tpm_of(xml.first_child(), domain.uuid()), files);
  define(connection, text);
  const DomainHandle defined = get_domain(connection, domain.uuid());
  add_checkpoints(defined, saved);
  set_autostart(defined, saved.autostart());
}

}  // namespace gangway::libvirt
