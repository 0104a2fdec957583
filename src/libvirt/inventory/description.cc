#include "libvirt/inventory/description.h"

#include "base/error.h"
#include "base/names.h"
#include "base/units.h"
#include "libvirt/checks/named_disks.h"
#include "libvirt/checks/unplugged.h"
#include "libvirt/storage/belongings.h"

namespace gangway::libvirt {
namespace {

// The first column of each table is an XPath, from <domain> unless it says otherwise.
struct Sign {
  const char* path;
  const char* meaning;
};

// From <metadata>.
constexpr Sign kManagersInMetadata[] = {
    {"*[contains(namespace-uri(), 'openstack.org/xmlns/libvirt/nova')]", "OpenStack Nova"},
    {"*[contains(namespace-uri(), 'kubevirt.io')]", "KubeVirt"},
    {"*[contains(namespace-uri(), 'ovirt.org/vm')]", "oVirt"},
    {"*[contains(namespace-uri(), 'opennebula.org')]", "OpenNebula"},
    {"*[contains(namespace-uri(), 'cloudstack.apache.org')]", "CloudStack"},
};

constexpr Sign kManagers[] = {
    {"sysinfo/system/entry[@name='product'][.='OpenStack Nova']", "OpenStack Nova"},
    {"sysinfo/system/entry[@name='manufacturer'][.='Apache Software Foundation']", "CloudStack"},
    {"sysinfo/system/entry[@name='product'][starts-with(., 'CloudStack')]", "CloudStack"},
};

constexpr char kNovaProject[] =
    "*[contains(namespace-uri(), 'openstack.org/xmlns/libvirt/nova')]/"
    "*[local-name()='owner']/*[local-name()='project']/@uuid";

// These have the guest's data, so they bind its next boot to its host too.
constexpr Sign kDataOnHost[] = {
    {"devices/hostdev", "a device of its host is passed through to it"},
    {"devices/disk[@type='nvme']", "an NVMe device of its host is passed through to it"},
    {"devices/tpm/backend[@type='passthrough']", "its host's TPM is passed through to it"},
    {"devices/filesystem | devices/disk[@type='dir']",
     "a directory of its host is passed through to it"},
    {"devices/memory[starts-with(@model, 'nvdimm') or @model='virtio-pmem' or @model='sgx-epc']",
     "a part of its memory is a device of its host"},
    {"os[nvram]/loader[@type='pflash'][@readonly='no']",
     "it writes to both its loader and its nvram; make the loader read-only"},
};

constexpr Sign kObstacles[] = {
    {"devices/interface[@type='hostdev' or @type='vdpa' or actual/@type='hostdev']",
     "a network device of its host is passed through to it"},
    {"devices/input[@type='passthrough' or @type='evdev']",
     "an input device of its host is passed through to it"},
    {"devices/disk[shareable][not(readonly)][not(@type='network')]"
     "/driver[@cache='writeback' or @cache='writethrough' or @cache='unsafe']",
     "a shareable disk uses its host's cache, which domains on other hosts do not see; give it "
     "cache='none'"},
    {"devices/shmem", "it shares memory with other processes"},
    {"launchSecurity", "its memory is encrypted"},
    {"self::*[cpu/feature[@name='invtsc'][@policy='require' or @policy='force']]"
     "[not(clock/timer[@name='tsc'][@frequency])]",
     "its CPU has invtsc, and no fixed TSC frequency"},
    {"cpu[@migratable='off']", "its CPU is marked as not migratable"},
    {"devices/disk[not(readonly)]/driver[@cache='unsafe']",
     "a disk has cache='unsafe', so another host would not see its latest writes"},
};

std::string first_sign(pugi::xml_node domain, std::span<const Sign> signs) {
  for (const Sign& sign : signs) {
    if (domain.select_node(sign.path)) return sign.meaning;
  }
  return "";
}

std::string tenant_of(const Metadata& metadata, pugi::xml_node labels) {
  const std::string project = metadata.root().select_node(kNovaProject).attribute().value();
  return project.empty() ? labels.attribute("tenant").value() : project;
}

// It may be a mistyped `isolated` or `manager`.
std::string why_unknown(pugi::xml_node labels) {
  const pugi::xpath_node found = labels.select_node(
      "*|@*[not(name()='tenant' or name()='isolated' or name()='group' or name()='manager')]");
  if (!found) return "";
  return fmt::format("its labels have the unknown {} `{:.60}`; correct them with `virsh metadata`",
                     found.node() ? "element" : "attribute",
                     found.node() ? found.node().name() : found.attribute().name());
}

bool are_valid(const Metadata& metadata, pugi::xml_node labels) {
  const std::string tenant = tenant_of(metadata, labels);
  const std::string group = labels.attribute("group").value();
  const std::string isolated = labels.attribute("isolated").as_string("false");
  return (tenant.empty() || is_name(tenant)) && (group.empty() || is_name(group)) &&
         (isolated == "false" || (isolated == "true" && !tenant.empty()));
}

// A domain whose labels make no sense shares pages with nobody, and is not moved. Its UUID is
// its tenant, by which the coordinator knows not to shut it down.
void read_labels(const Metadata& metadata, proto::GuestDefinition& definition) {
  const pugi::xml_node labels = metadata.element();
  std::string flaw = why_unknown(labels);
  if (flaw.empty() && !are_valid(metadata, labels))
    flaw = "its metadata has no valid tenant, isolation or group; `gangway vm label` sets them";
  const bool valid = flaw.empty();
  definition.set_tenant(valid ? tenant_of(metadata, labels) : definition.libvirt().uuid());
  definition.set_isolated(!valid || labels.attribute("isolated").as_bool());
  if (const std::string group = labels.attribute("group").value(); is_name(group))
    definition.set_group(group);
  if (!valid) definition.mutable_libvirt()->set_obstacle(flaw);
}

}  // namespace

std::string why_data_stays(pugi::xml_node domain) { return first_sign(domain, kDataOnHost); }

proto::GuestDefinition read_definition(pugi::xml_node domain) {
  proto::GuestDefinition definition;
  // libvirt rounds it up only as the domain starts.
  const uint64_t bytes = plugged_bytes_of(domain);
  definition.set_memory_bytes((bytes + kPageSize - 1) / kPageSize * kPageSize);
  const pugi::xml_node vcpus = domain.child("vcpu");
  definition.set_vcpus(vcpus.attribute("current").as_uint(vcpus.text().as_uint()));
  proto::LibvirtDomain& libvirt = *definition.mutable_libvirt();
  libvirt.set_uuid(domain.child_value("uuid"));
  libvirt.set_unplugged_bytes(domain.child("memory").text().as_ullong() * kKiB - bytes);
  libvirt.set_name(domain.child_value("name"));
  libvirt.set_obstacle(why_data_stays(domain));
  if (libvirt.obstacle().empty()) libvirt.set_obstacle(first_sign(domain, kObstacles));
  for (const auto& disk : domain.select_nodes(kWrittenDisks))
    libvirt.add_written_disks(disk.node().child("target").attribute("dev").value());
  libvirt.set_has_own_state(!state_files_of(domain).empty());
  const Metadata metadata(domain);
  libvirt.set_manager(fmt::format("{:.60}", metadata.element().attribute("manager").value()));
  if (libvirt.manager().empty())
    libvirt.set_manager(first_sign(metadata.root(), kManagersInMetadata));
  if (libvirt.manager().empty()) libvirt.set_manager(first_sign(domain, kManagers));
  read_labels(metadata, definition);
  return definition;
}

std::string relabelled(pugi::xml_node domain, const proto::LabelDomain& labels) {
  const Metadata metadata(domain);
  const pugi::xml_node old = metadata.element();
  if (const std::string why = why_unknown(old); !why.empty())
    throw Error(Error::kInvalid, "{}: {}", domain.child_value("name"), why);
  pugi::xml_document document;
  pugi::xml_node element = document.append_child("guest");
  const auto set = [&](const char* name, bool changed, const std::string& given) {
    const std::string value = changed ? given : old.attribute(name).value();
    if (!value.empty()) element.append_attribute(name) = value.c_str();
  };
  set("tenant", labels.has_tenant(), labels.tenant());
  set("isolated", labels.has_isolated(), labels.isolated() ? "true" : "");
  set("group", labels.has_group(), labels.group());
  set("manager", false, "");
  if (!are_valid(metadata, element)) {
    throw Error(Error::kInvalid,
                "the labels of {} would still be invalid; give its tenant, isolation and group",
                domain.child_value("name"));
  }
  return print_xml(element);
}

}  // namespace gangway::libvirt
