#include "libvirt/checks/access.h"

#include <algorithm>
#include <map>

#include "libvirt/storage/identity.h"
#include "libvirt/storage/owners.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

// The elements that reach nothing of a host but the paths in them, its bridges and a display's
// port. The first column is an XPath from <domain>, and the second one from there.
constexpr std::pair<const char*, const char*> kHarmless[] = {
    {".",
     "name|uuid|genid|title|description|memory|maxMemory|currentMemory|memoryBacking|vcpu|cputune|"
     "iothreads|resource|os|on_poweroff|on_reboot|on_crash|devices|seclabel[@type='dynamic']"},
    {"cpu|vcpus|iothreadids|memtune|numatune|features|clock|pm|sysinfo|os/firmware", ".|.//*"},
    {"memoryBacking", "source|access|nosharepages|discard"},
    {"cputune", "shares|period|quota|vcpupin|emulatorpin|iothreadpin"},
    {"resource", "partition[.='/machine']"},
    {"seclabel", "label|imagelabel"},  // libvirt ignores those of a dynamic label
    {"os", "type|loader|nvram|kernel|initrd|dtb|cmdline|boot|bootmenu|smbios|bios"},
    {"devices",
     "emulator|controller|video|sound|hub|watchdog|memballoon|panic|iommu|rng|tpm|"
     // A volume's source that names none crashes libvirtd 9.0. An empty drive has no source.
     "disk[@type='file' or @type='block' or @type='volume' and not(source[not(@pool and "
     "@volume)])]"
     "[not(@rawio or @sgio)]|"
     "interface[@type='bridge' or @type='network' or @type='direct']|"
     "input[@type='mouse' or @type='tablet' or @type='keyboard']|"
     "graphics[@type='vnc' or @type='spice']|audio[@type='none' or @type='spice']|"
     "memory[@model='dimm' or @model='virtio-mem']"},
    {"devices/serial|devices/console|devices/parallel|devices/channel|devices/redirdev",
     "self::*[@type='pty' or @type='null' or @type='file' or @type='unix' or @type='spicevmc' or "
     "@type='spiceport']|source|log|target|target/model"},
    {"devices/*", "alias|address|boot|acpi|driver|model"},
    {"devices/disk",
     "target|readonly|shareable|serial|wwn|vendor|product|geometry|blockio|iotune|iotune/*"},
    {"devices/disk|.//backingStore",
     "source|format|backingStore[not(@type) or @type='file' or @type='block' or "
     "@type='volume' and source and not(source[not(@pool and @volume)])]"},
    {"os/nvram[@type='file']", "source"},  // as owners.h writes it
    // It only keeps libvirt from changing that file's owner and label.
    {".//source|.//log", "seclabel[@relabel='no' or @labelskip='yes']"},
    // libvirt replaces these names of a tap. Any other could be a neighbour's.
    {"devices/interface",
     "target[starts-with(@dev, 'vnet') or starts-with(@dev, 'macvtap')][not(@managed)]|"
     "source[not(@mode='passthrough')]|mac|link|mtu|rom|driver/*|vlan|vlan/tag|bandwidth|"
     "bandwidth/*|filterref|filterref/parameter"},
    {"devices/controller", "target|target/node|master|pcihole64"},
    {"devices/graphics", "listen|channel|image|streaming|mouse|clipboard|gl[@enable='no']"},
    {"devices/video|devices/sound|devices/memballoon", "model/*|codec|audio|stats"},
    {"devices/memory", "target|target/*"},
    {"devices/rng", "rate|backend[@model='builtin' or @model='random']"},
    {"devices/tpm", "backend[@type='emulator']|backend/active_pcr_banks|backend/*/sha256"},
};

// The attributes of those elements in libvirt's schema that name no file, or that kPaths knows. The
// value alone does not show a path, since libvirtd works in "/" and takes "etc" for "/etc".
constexpr std::string_view kKnownAttributes =
    " accel2d accel3d access action address adjustment allow append arch associativity async ats "
    "auto autodeflate autoport average aw_bits bandwidth bar base basis behavior bits blob bridge "
    "burst bus busNr bytes cache caching_mode cellid channel chassis chassisNr check classID "
    "clusters cmd_per_lun compression connected connectionid controller copy_on_read copypaste "
    "cores count cpus cpuset cssid csum current currentAddress cyls debug defaultMode "
    "deprecated_features detect_zeroes dev device devno dies dir discard discard_granularity "
    "discard_no_unref dma_translation domain dpofua dumpCore dynamicMemslots ecn edid eim enable "
    "enabled end eoi error_policy event_idx exclusive fallback file filter firmware fixedSettings "
    "floor format freePageReporting frequency function gso heads host hotplug hotpluggable id "
    "index initiator intremap io iobase ioeventfd iommu iothread iothreads iotlb irq isolated "
    "keymap labelskip level limit listen loadparm logical_block_size machine macTableManager "
    "match max_sectors memAccess memory memReserve metric migratable missing mixingEngine mode "
    "model mrg_rxbuf multichannel multifunction multiUser name nativeMode network nodeset offset "
    "order packed page_per_vq passwd passwdValidTo path peak period persistent_state "
    "physical_block_size placement policy pool port portgroup portid ports powerControl present "
    "primary priority protocol query queue_size queues ram readonly rebootTimeout reg relabel "
    "removable replaceUser rerror_policy resizing retries rotation_rate rss rss_hash_report "
    "rx_queue_size scheduler seconds secs secure service sharePolicy size slew slot slots "
    "snapshot socket sockets ssid start startport startupPolicy state stateless streams target "
    "template templateFormat thread_pool_max thread_pool_min threads threshold tickpolicy timeout "
    "timerPeriod timezone tls tlsHostname tlsPort track trans tray trunk trustGuestRxFilters tso4 "
    "tso6 tty tx_queue_size txmode type ufo unit unknown useserial value vcpu vcpus vectors "
    "vendor_id version vgaconf vgamem volume vram vram64 websocket x xtsup y ";

// XPaths from <domain>. A path is written to, unless a later row says otherwise.
constexpr std::pair<const char*, const char*> kPaths[] = {
    {"write",
     ".//@*[starts-with(., '/')]|.//@file|.//@path|.//@dir|.//@socket|.//@volume|"
     "devices/disk//source/@dev|os/loader|os/nvram"},
    {"read",
     "os/loader[@readonly='yes' or @type='rom' or not(@*)]|os/nvram/@template|os/kernel|os/initrd|"
     "os/dtb|devices/rng/backend|devices/disk[readonly]/source/@*[name()='file' or name()='dev' or "
     "name()='volume']|.//backingStore/source/@*[name()='file' or name()='dev' or "
     "name()='volume']"},
    {"run", "devices/emulator"},
    // libvirt chooses a new terminal, and a password is only text.
    {"", "devices/*[@type='pty']/source/@path|devices/console/@tty|devices/graphics/@passwd"},
};

// libvirt puts some values into a file's name, or among QEMU's options, as they are. There "../"
// leaves the directory, and a comma begins another option. It escapes or ignores the free text.
constexpr char kEscaping[] =
    "(.//@*|.//text())[contains(., '../') or "
    "contains(., ',') and (self::text() or translate(., '0123456789,-^', ''))]";
constexpr char kFreeText[] =
    "(title|description|os/cmdline|seclabel/*|sysinfo[@type='smbios']//entry)/text()|"
    "devices/graphics/@passwd";

constexpr char kKernels[] = "/var/lib/libvirt/boot";
// These may be read too, but only as firmware or as a source of random numbers.
constexpr const char* kSystemFiles[] = {"/usr/share/OVMF", "/usr/share/ovmf",    "/usr/share/AAVMF",
                                        "/usr/share/edk2", "/usr/share/seabios", "/usr/share/qemu",
                                        "/dev/urandom",    "/dev/random"};

// All of an element's text, as libvirt reads it. A comment may have cut it in two.
std::string text_of(const pugi::xpath_node& node) {
  return pugi::xpath_query(".").evaluate_string(node);
}

bool is_known(pugi::xml_attribute attribute) {
  const std::string_view name = attribute.name();
  const std::string_view value = attribute.value();
  if (name == "keymap") return value.find('/') == value.npos;          // QEMU would open a path
  if (name == "template" && value.starts_with("/dev/")) return false;  // it is copied without end
  return kKnownAttributes.find(fmt::format(" {} ", name)) != name.npos;
}

void add_elements(pugi::xml_node domain, std::set<std::string>& accesses) {
  std::set<pugi::xml_node> harmless;
  for (const auto& [parents, children] : kHarmless) {
    const pugi::xpath_query query(children);
    for (const pugi::xpath_node& parent : domain.select_nodes(parents)) {
      for (const auto& child : query.evaluate_node_set(parent)) harmless.insert(child.node());
    }
  }
  for (const pugi::xpath_node& found : domain.select_nodes(".|.//*")) {
    const pugi::xml_node element = found.node();
    // An element that an administrator allows may have any attributes, but for namespaces.
    const bool is_listed = element == domain || harmless.contains(element);
    for (const pugi::xml_attribute attribute : element.attributes()) {
      const std::string_view name = attribute.name();
      if (name.starts_with("xmlns:")) continue;
      // A namespace would hide an element from libvirt, or give it a second attribute of one name.
      const bool is_namespace = name == "xmlns" || name.find(':') != name.npos;
      if (is_namespace || (is_listed && !is_known(attribute)))
        accesses.insert(fmt::format("use {}/@{}", element.name(), name));
    }
    if (is_listed) continue;
    const std::string type = element.attribute("type").value();
    accesses.insert(fmt::format("use {}/{}{}", element.parent().name(), element.name(),
                                type.empty() ? "" : "[" + type + "]"));
  }
}

void add_values(pugi::xml_node domain, std::set<std::string>& accesses) {
  const pugi::xpath_node_set free_text = domain.select_nodes(kFreeText);
  for (const pugi::xpath_node& value : domain.select_nodes(kEscaping)) {
    if (std::ranges::count(free_text, value) != 0) continue;
    accesses.insert(fmt::format("use {}/{}{}", value.parent().name(),
                                value.attribute() ? "@" : "text()", value.attribute().name()));
  }
}

void add_paths(virConnectPtr connection, pugi::xml_node domain, std::set<std::string>& accesses) {
  std::map<std::pair<pugi::xml_node, pugi::xml_attribute>, std::string> kinds;
  for (const auto& [kind, paths] : kPaths) {
    for (const auto& found : domain.select_nodes(paths))
      kinds[{found.attribute() ? found.parent() : found.node(), found.attribute()}] = kind;
  }
  for (const auto& [place, kind] : kinds) {
    const auto& [element, attribute] = place;
    const std::string path = attribute.name() == std::string_view("volume")
                                 ? path_of_volume(connection, element).string()
                                 : (attribute ? attribute.value() : text_of(element));
    const bool is_qcow2 = element.attribute("format").value() == std::string_view("qcow2");
    const bool is_own =
        element.name() == std::string_view("nvram") && !attribute &&
        path == fmt::format("/var/lib/libvirt/qemu/nvram/{}_VARS.{}", text_of(domain.child("name")),
                            is_qcow2 ? "qcow2" : "fd");
    if (!kind.empty() && !path.empty() && !is_own)
      accesses.insert(fmt::format("{} {}", kind, path));
  }
}

// Where a path leads, or nothing if that is unclear. The links in /dev are this host's own names.
Path resolved(const Path& path) {
  if (!path.is_absolute()) return {};
  if (path.native().starts_with("/dev/") && path == path.lexically_normal()) return path;
  std::error_code ignored;
  const Path real = fs::weakly_canonical(path, ignored);
  return fs::is_symlink(real, ignored) ? Path() : real;
}

bool is_qemu(const Path& program) {
  return program == "/usr/bin/kvm" || program == "/usr/libexec/qemu-kvm" ||
         (program.parent_path() == "/usr/bin" &&
          program.filename().native().starts_with("qemu-system-"));
}

bool is_within(const Path& real, const Path& entry) {
  const Path within = real.lexically_relative(resolved(entry));
  return !real.empty() && !within.empty() && *within.begin() != "..";
}

bool is_allowed(const std::string& kind, const std::string& what, const Allowed& allowed) {
  if (kind == "run" && is_qemu(what)) return true;
  if (kind == "run" || kind == "use") return std::ranges::count(allowed, what) != 0;
  const Path real = resolved(what);
  const auto contains = [&](const Path& entry) { return is_within(real, entry); };
  if (std::ranges::any_of(allowed, contains)) return true;
  if (kind == "read" && (contains(kKernels) || std::ranges::any_of(kSystemFiles, contains)))
    return true;
  // The host that wrote the XML gains nothing by a file that it could open itself.
  std::error_code ignored;
  return is_on_shared_storage(real) && fs::is_regular_file(real, ignored) &&
         (!allowed.author || has_shown_reach(*allowed.author, real, kind == "write"));
}

}  // namespace

std::set<Path> system_media_of(virConnectPtr connection, pugi::xml_node domain) {
  pugi::xml_document document;
  pugi::xml_node copy = document.append_copy(domain);
  for (const auto& found : copy.select_nodes("os/nvram/@template"))
    found.parent().remove_attribute(found.attribute());
  for (const auto& found : copy.select_nodes("os/loader|devices/rng"))
    found.parent().remove_child(found.node());
  std::set<Path> media;
  for (const std::string& access : accesses_of(connection, copy)) {
    if (!access.starts_with("read ")) continue;
    const Path real = resolved(access.substr(access.find(' ') + 1));
    const auto contains = [&](const Path& entry) { return is_within(real, entry); };
    if (std::ranges::any_of(kSystemFiles, contains)) media.insert(real);
  }
  return media;
}

std::string why_no_medium(const Path& real, const Allowed& allowed) {
  if (std::ranges::any_of(allowed, [&](const Path& entry) { return is_within(real, entry); }))
    return "";
  return fmt::format(
      "does not let it have {:.200} as a disk or a kernel (add that to its guests.allow)",
      real.string());
}

std::set<std::string> accesses_of(virConnectPtr connection, pugi::xml_node domain) {
  pugi::xml_document document;
  pugi::xml_node copy = document.append_copy(domain);
  copy.remove_child("metadata");  // libvirt only keeps it
  remove_own_backing_labels(connection, copy);
  std::set<std::string> accesses;
  add_elements(copy, accesses);
  add_values(copy, accesses);
  add_paths(connection, copy, accesses);
  return accesses;
}

std::string why_forbidden(const std::string& access, const Allowed& allowed) {
  const std::string kind = access.substr(0, access.find(' '));
  const std::string what = access.substr(access.find(' ') + 1);
  if (is_allowed(kind, what, allowed)) return "";
  const bool lacks_only_proof =
      allowed.author && is_allowed(kind, what, {allowed.begin(), allowed.end()});
  return fmt::format("does not let it {} {:.200} {}(add that to its guests.allow)", kind, what,
                     lacks_only_proof ? "unless its own host can write to that directory " : "");
}

bool is_open_to_domains(const Path& path, const Allowed& allowed) {
  if (is_allowed("read", path, allowed) || is_allowed("run", path, allowed)) return true;
  std::error_code ignored;
  Path above = resolved(path);
  while (above.has_relative_path() && !fs::exists(above, ignored)) above = above.parent_path();
  const auto storage = storage_identity(above);
  return storage && !is_local_storage(*storage);
}

void show_reach_of(const std::set<std::string>& accesses, const std::string& host,
                   proto::LibvirtDomain& domain) {
  for (const std::string& access : accesses) {
    const bool writes = access.starts_with("write ");
    if (!writes && !access.starts_with("read ")) continue;
    const std::string path = access.substr(access.find(' ') + 1);
    const Path real = resolved(path);
    if (!is_on_shared_storage(real)) {
      // This host may be the server from which others have it.
      if (!writes && !is_allowed("read", path, {})) domain.add_seen(glance_at(real));
    } else if (!show_reach(real, host)) {
      writes ? domain.add_needs("listed " + path) : domain.add_seen(glance_at(real));
    }
  }
}

}  // namespace gangway::libvirt
