#include "libvirt/checks/harmless_xml.h"

#include <fmt/format.h>

#include <algorithm>

namespace gangway::libvirt {
namespace {

// A domain may also join the host's bridges, listen on its ports, and name its secrets for what is
// the domain's own. The first column is an XPath from <domain>, and the second one from there.
constexpr std::pair<const char*, const char*> kHarmless[] = {
    {".",
     "name|uuid|hwuuid|genid|title|description|deprecation|memory|maxMemory|currentMemory|"
     "memoryBacking|vcpu|cputune|iothreads|defaultiothread|resource|os|on_poweroff|on_reboot|"
     "on_crash|on_lockfailure|devices|seclabel[@type='dynamic']"},
    {"cpu|vcpus|iothreadids|memtune|numatune|blkiotune|throttlegroups|features|clock|pm|perf|"
     "keywrap|sysinfo|os/firmware",
     ".|.//*"},
    {"memoryBacking", "source|access|nosharepages|discard|allocation|hugepages|hugepages/page"},
    {"cputune",
     "shares|period|quota|global_period|global_quota|emulator_period|emulator_quota|"
     "iothread_period|iothread_quota|vcpupin|emulatorpin|iothreadpin|"
     "(vcpusched|emulatorsched|iothreadsched)[@scheduler='batch' or @scheduler='idle']"},
    {"resource",
     "partition[.='/machine' or starts-with(., '/machine/') and not(contains(., '..'))]"},
    {"seclabel", "label|imagelabel"},  // libvirt ignores those of a dynamic label
    {"os", "type|loader|nvram|kernel|initrd|shim|dtb|cmdline|boot|bootmenu|smbios|bios"},
    {"devices",
     "emulator|controller|video|sound|hub|watchdog|memballoon|panic|iommu|rng|tpm|"
     "redirfilter|redirfilter/usbdev|crypto|crypto/backend[@model='builtin']|"
     "smartcard[@mode='passthrough' and @type='spicevmc']|"
     // A volume's source that names none crashes libvirtd 9.0. An empty drive has no source.
     "disk[@type='file' or @type='block' or @type='volume' and not(source[not(@pool and "
     "@volume)])]"
     "[not(@rawio or @sgio)]|"
     "interface[@type='bridge' or @type='network' or @type='direct' or @type='vhostuser']|"
     "input[@type='mouse' or @type='tablet' or @type='keyboard']|"
     "graphics[@type='vnc' or @type='spice']|audio[@type='none' or @type='spice']|"
     "memory[@model='dimm' or @model='virtio-mem']"},
    {"devices/serial|devices/console|devices/parallel|devices/channel|devices/redirdev",
     "self::*[@type='pty' or @type='null' or @type='file' or @type='unix' or @type='spicevmc' or "
     "@type='spiceport' or @type='stdio' or @type='vc' or @type='qemu-vdagent' or "
     "@type='tcp' and source and not(source[not(@mode='bind')])]|"
     "source|source/reconnect|source/clipboard|source/mouse|protocol|log|target|target/model"},
    {"devices/*", "alias|address|address/zpci|boot|acpi|driver|model"},
    {"devices/*/driver/iothreads|devices/*/driver/statistics|devices/disk//metadata_cache|"
     "devices/disk//source/slices|devices/disk/throttlefilters|devices/interface/coalesce|"
     "devices/audio[@type='none' or @type='spice']/*[self::input or self::output]",
     ".|.//*"},
    {"devices/disk",
     "target|readonly|shareable|serial|wwn|vendor|product|geometry|blockio|iotune|iotune/*"},
    {"devices/disk|.//backingStore|.//dataStore",
     "source|source/dataStore[@type='file' or @type='block']|format|"
     "backingStore[not(@type) or @type='file' or @type='block' or "
     "@type='volume' and source and not(source[not(@pool and @volume)])]"},
    {"devices/disk//encryption", ".|secret[@type='passphrase']|cipher|ivgen"},
    {"os/nvram[@type='file']", "source"},  // as owners.h writes it
    // It only keeps libvirt from changing that file's owner and label.
    {".//source|.//log", "seclabel[@relabel='no' or @labelskip='yes']"},
    // neighbours.h sees that a tap's name is free.
    {"devices/interface",
     "target[not(@managed)]|source[not(@mode='passthrough')]|source/reconnect|mac|link|mtu|rom|"
     "driver/*|vlan|vlan/tag|bandwidth|bandwidth/*|filterref|filterref/parameter|port|tune|"
     "tune/sndbuf|teaming[@type='persistent']|virtualport[not(@type) or @type='openvswitch']|"
     "virtualport[not(@type) or @type='openvswitch']/parameters"},
    {"devices/controller", "target|target/node|master|pcihole64|serial"},
    {"devices/graphics",
     "listen|channel|image|jpeg|zlib|playback|streaming|mouse|clipboard|filetransfer|audio|"
     "gl[@enable='no']"},
    {"devices/video|devices/sound|devices/memballoon", "model/*|codec|audio|stats"},
    {"devices/iommu", "driver/granule"},
    {"devices/memory", "target|target/*|source|source/nodemask|source/pagesize"},
    {"devices/rng", "rate|backend[@model='builtin' or @model='random']"},
    {"devices/tpm/backend[@type='emulator']",
     ".|profile|encryption|active_pcr_banks|active_pcr_banks/*"},
};

// The attributes of those elements in libvirt's schema that name no file, or that access.cc knows.
// The value alone does not show a path, since libvirtd works in "/" and takes "etc" for "/etc".
constexpr std::string_view kKnownAttributes =
    " accel2d accel3d access action address adjustment allow append arch associativity async ats "
    "auto autodeflate autoport average aw_bits bandwidth bar base basis behavior bits blob bridge "
    "bufferLength burst bus busNr bytes cache caching_mode cellid channel channels chassis "
    "chassisNr check class classID clusters cmd_per_lun cmdqv compression connected connectionid "
    "controller copy_on_read copypaste cores count cpus cpuset cssid csum current currentAddress "
    "cyls debug defaultMode delay deprecated_features detect_zeroes dev device devno dies dir "
    "discard discard_granularity discard_no_unref dma_translation domain dpofua driver dumpCore "
    "dynamicMemslots ecn edid eim enable enabled end engine eoi error_policy event_idx exclusive "
    "fallback fid file filter firmware fixedSettings floor format freePageReporting frequency "
    "function group grow gso hash heads host hotplug hotpluggable id index initiator interfaceid "
    "interval intremap io iobase ioeventfd iommu iothread iothreads iotlb irq isolated keymap "
    "labelskip level limit listen loadparm logical_block_size macTableManager machine match max "
    "max_sectors memAccess memReserve memory metric migratable missing mixingEngine mode model "
    "mrg_rxbuf multiUser multichannel multifunction name nativeMode network nodeset oas offset "
    "order packed page_per_vq passthrough passwd passwdValidTo path pciBus peak period "
    "persistent_state physical_block_size placement policy pool port portgroup portid ports "
    "powerControl present primary priority product profileid protocol query queue_size queues ram "
    "readonly rebootTimeout reg relabel removable removeDisabled replaceUser rerror_policy "
    "resizing retries ril rotation_rate rss rss_hash_report rx_queue_size scheduler seconds "
    "secret secs secure service sharePolicy shrink size slew slot slots snapshot socket sockets "
    "source ssid ssidsize start startport startupPolicy state stateless streams target template "
    "templateFormat thread_pool_max thread_pool_min threads threshold tickpolicy timeout "
    "timerPeriod timezone tls tlsHostname tlsPort track trans tray trunk trustGuestRxFilters tso4 "
    "tso6 tty tx_queue_size txmode type ufo uid unit unknown usage useserial uuid value vcpu "
    "vcpus vectors vendor vendor_id version vgaconf vgamem voices volume vram vram64 wait "
    "websocket weight x xtsup y ";

// libvirt puts some values into a file's name, or among QEMU's options, as they are. There "../"
// leaves the directory, and a comma begins another option. It escapes or ignores the free text.
constexpr char kEscaping[] =
    "(.//@*|.//text())[contains(., '../') or "
    "contains(., ',') and (self::text() or translate(., '0123456789,-^', ''))]";
constexpr char kFreeText[] =
    "(title|description|deprecation|os/cmdline|seclabel/*|sysinfo[@type='smbios']//entry)/text()|"
    "devices/graphics/@passwd|"
    // These go to QEMU as JSON, and access.cc checks where they lead.
    "devices/disk//source/@file|os/nvram[not(contains(., '..'))]/text()|"
    // swtpm gets the name as it is.
    "name[not(contains(., '/') or ../devices/tpm)]/text()|"
    "(devices/*/log/@file|devices/*[@type='unix']/source/@path)[not(contains(., '..'))]";

bool is_known(pugi::xml_attribute attribute) {
  const std::string_view name = attribute.name();
  const std::string_view value = attribute.value();
  // QEMU or swtpm would open a path.
  if (name == "keymap" || name == "source") return value.find('/') == value.npos;
  return kKnownAttributes.find(fmt::format(" {} ", name)) != name.npos;
}

void add_elements(pugi::xml_node domain, std::set<std::string>& accesses) {
  using Queries = std::vector<std::pair<pugi::xpath_query, pugi::xpath_query>>;
  // To compile them takes longer than to apply them. Threads may outlive the statics.
  static const Queries& queries = *new Queries(std::begin(kHarmless), std::end(kHarmless));
  std::set<pugi::xml_node> harmless;
  for (const auto& [parents, query] : queries) {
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

}  // namespace

std::set<std::string> unknown_parts_of(pugi::xml_node domain) {
  std::set<std::string> accesses;
  add_elements(domain, accesses);
  add_values(domain, accesses);
  return accesses;
}

}  // namespace gangway::libvirt
