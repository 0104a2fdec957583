#include "libvirt/storage/belongings.h"

#include <algorithm>
#include <set>

#include "libvirt/connection/status.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/open_disks.h"
#include "libvirt/storage/qcow2.h"
#include "libvirt/storage/tpm.h"
#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {
namespace {

std::string volume_of(pugi::xml_node layer) {
  const pugi::xml_node source = layer.child("source");
  return source.attribute("volume") ? name_of_volume(source) : "";
}

// Where the XML names a backing file, libvirt heeds that and not the header.
void add_layers(virConnectPtr connection, pugi::xml_node disk, std::vector<Belonging>& all) {
  Belonging::Kind kind = disk.child("readonly") ? Belonging::kMedium : Belonging::kDisk;
  const bool is_optional = !!disk.select_node(kIsOptional);
  const auto add = [&](const ChainLink& image) {
    for (const Path& path : {image.file, image.data_file}) {
      if (path.is_absolute()) all.push_back({kind, path, is_optional});
    }
    kind = Belonging::kBase;
  };
  for (pugi::xml_node layer = disk; layer.child("source");
       layer = layer.child("backingStore"), kind = Belonging::kBase) {
    const Path image = path_of_layer(connection, layer);
    if (!image.is_absolute()) continue;
    const std::string format =
        layer.select_node("(driver|format)/@type").attribute().as_string("raw");
    const bool is_qcow2 = format == "qcow2";
    if (!is_qcow2 && format != "raw")
      throw Error(Error::kInvalid, "a disk has the format {}", format);
    const size_t first = all.size();
    if (is_qcow2 && !layer.child("backingStore")) {
      std::ranges::for_each(links_of_chain(image), add);
    } else {
      add({image, is_qcow2 ? header_of(image).value_or(Qcow2Header()).data_file : Path()});
    }
    all[first].volume = volume_of(layer);
    // A copy in another directory may lead to other files than these, so it counts as written.
    if (!all[first].volume.empty() && all.size() > first + 1) all[first].kind = Belonging::kDisk;
  }
}

}  // namespace

std::vector<Belonging> state_files_of(pugi::xml_node domain) {
  std::vector<Belonging> all;
  if (const Path path = variables_file_of(domain); !path.empty())
    all.push_back({Belonging::kVariables, path});
  if (has_emulated_tpm(domain)) all.push_back({Belonging::kTpm, state_of_tpm(domain)});
  return all;
}

std::string_view name_of_state(const Belonging& state) {
  return state.kind == Belonging::kTpm ? "a TPM's state" : "firmware variables";
}

std::vector<Belonging> belongings_of(virConnectPtr connection, pugi::xml_node domain,
                                     pugi::xml_node running) {
  std::vector<Belonging> all = state_files_of(domain);
  for (const Belonging& state : state_files_of(running)) {
    if (state.kind != Belonging::kTpm || !has_state_of_other_version(domain, running))
      std::erase(all, state);
  }
  std::set<std::pair<Path, std::string>> open;
  for (const pugi::xml_node disk : running.child("devices").children("disk")) {
    if (const Path path = path_of_layer(connection, disk); !path.empty())
      open.emplace(path, volume_of(disk));
  }
  for (const pugi::xml_node disk : domain.child("devices").children("disk")) {
    if (!open.contains({path_of_layer(connection, disk), volume_of(disk)}))
      add_layers(connection, disk, all);
  }
  for (const pugi::xpath_node& file : domain.select_nodes("os/kernel|os/initrd|os/shim|os/dtb"))
    all.push_back({Belonging::kKernel, file.node().child_value()});
  return all;
}

Path file_named(virConnectPtr connection, const std::string& name) try {
  if (name.starts_with('/')) return name;
  pugi::xml_document document;
  const Path path = path_of_volume(connection, add_volume_source(document, name));
  return path.is_absolute() ? path : Path();
} catch (const Error& error) {
  if (error.kind() == Error::kUnknown) throw;
  return {};
}

pugi::xml_document versions_of(const DomainHandle& domain) {
  pugi::xml_document versions = xml_without_waiting(domain);
  const Path file = Path(kDefinitions) / fmt::format("{}.xml", virDomainGetName(domain.get()));
  if (versions.child("domain").attribute("id"))
    versions.append_copy(read_xml_or_absent(file).child("domain"));
  return versions;
}

}  // namespace gangway::libvirt
