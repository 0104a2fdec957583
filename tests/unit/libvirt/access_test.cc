#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <thread>

#include "libvirt/checks/foreign_xml.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/open_disks.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

using testing::HasSubstr;

std::string checked(const std::string& elements, const Allowed& allowed = {}) {
  return checked_xml(nullptr, "<domain><name>n</name><uuid>u</uuid>" + elements + "</domain>", "u",
                     allowed);
}
std::string refusal(const std::string& elements, const Allowed& allowed = {}) {
  try {
    checked(elements, allowed);
    return "";
  } catch (const Error& error) {
    return error.what();
  }
}
std::string devices(const std::string& elements) { return "<devices>" + elements + "</devices>"; }
std::string disk(const Path& path, const std::string& more = "") {
  return devices("<disk type='file'><source file='" + path.string() + "'/>" + more + "</disk>");
}

TEST(Access, AllowsWhatOrdinaryDomainsHave) {
  EXPECT_EQ(refusal(R"(
      <metadata><l:os xmlns:l='urn:l' id='/anything'/></metadata>
      <description>See ../notes, please</description><vcpu cpuset='1-4,^3'>2</vcpu>
      <sysinfo type='smbios'><system><entry name='manufacturer'>A, Inc.</entry></system></sysinfo>
      <resource><partition>/machine</partition></resource>
      <os firmware='efi'><firmware><feature enabled='yes' name='secure-boot'/></firmware>
        <loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
        <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>/var/lib/libvirt/qemu/nvram/n_VARS.fd</nvram>
      </os>
      <devices><emulator>/usr/libexec/qemu-kvm</emulator>
        <disk type='file' device='cdrom'><target dev='sda'/><readonly/></disk>
        <disk type='file' snapshot='no'><driver discard='unmap' discard_no_unref='on'/>
          <source index='1'><seclabel model='dac' relabel='no'/></source></disk>
        <interface type='network'><source network='default' portid='1'/><target dev='vnet7'/>
          <driver txmode='timer'><host csum='off' tso4='off'/></driver></interface>
        <serial type='spiceport'><source channel='a'/><address type='isa' iobase='0x3f8'/></serial>
        <graphics type='vnc' keymap='de'/>
        <console type='pty' tty='/dev/pts/3'><source path='/dev/pts/3'/></console>
        <channel type='spicevmc'><target type='virtio' name='com.redhat.spice.0'/></channel>
        <redirdev bus='usb' type='spicevmc'/><audio id='1' type='spice'/>
        <graphics type='spice' passwd='/x'><listen type='address'/><image compression='off'/></graphics>
        <tpm model='tpm-crb'><backend type='emulator' version='2.0'/></tpm>
      </devices>
      <seclabel type='dynamic' model='apparmor'><label>c1,c2</label><imagelabel>l</imagelabel></seclabel>)"),
            "");
}

TEST(Access, AllowsWhatReachesNothingOfTheHost) {
  EXPECT_EQ(refusal(R"(
      <features><ioapic driver='qemu'/></features><perf><event name='cpu_cycles' enabled='yes'/></perf>
      <cputune><global_quota>1</global_quota><vcpusched scheduler='batch'/></cputune>
      <blkiotune><weight>200</weight></blkiotune><hwuuid>h</hwuuid>
      <iothreadids><iothread id='1'><poll max='1' grow='2' shrink='2'/></iothread></iothreadids>
      <resource><partition>/machine/production</partition></resource>
      <os><nvram>/var/lib/libvirt/qemu/nvram/former, name_VARS.fd</nvram></os>
      <devices><emulator>/usr/bin/qemu-kvm</emulator>
        <disk type='file'><driver><iothreads><iothread id='1'><queue id='0'/></iothread></iothreads>
          <metadata_cache><max_size>1</max_size></metadata_cache></driver>
          <source><encryption format='luks'><secret type='passphrase' uuid='s'/></encryption></source></disk>
        <interface type='bridge'><target dev='n-eth0'/><port isolated='yes'/>
          <virtualport type='openvswitch'><parameters interfaceid='i'/></virtualport></interface>
        <console type='stdio'><log file='/var/log/libvirt/qemu/n-serial.log'/></console>
        <serial type='tcp'><source mode='bind' host='::1' service='4555'/><protocol type='telnet'/></serial>
        <redirfilter><usbdev class='0x08' vendor='0x1' product='0x2' allow='yes'/></redirfilter>
        <tpm><backend type='emulator'><encryption secret='s'/><profile name='default-v1'/></backend></tpm>
      </devices>)"),
            "");
  EXPECT_THAT(refusal(devices("<interface type='bridge'><target dev='lo'/></interface>")),
              HasSubstr("already has an interface lo"));
}

// Without its power over files, root stands before an image as on a server that squashes root.
TEST(Access, FindsTheDataFileOfAnImageThatOnlyItsOwnerCanRead) {
  if (::geteuid() != 0) GTEST_SKIP() << "it needs root";
  const Scratch scratch;
  const Path image = scratch / "image";
  std::string header(112, 0);
  header.replace(0, 8, "QFI\xfb\0\0\0\3", 8);
  header[79] = 4;
  header[103] = 112;
  replace_file(image, header + std::string("DATA\0\0\0\5/data", 13));
  ASSERT_EQ(::chown(image.c_str(), 4321, 4321), 0);
  std::jthread([&] {
    __user_cap_header_struct version{_LINUX_CAPABILITY_VERSION_3};
    constexpr uint32_t kKept = 1 << CAP_SETUID | 1 << CAP_SETGID;
    __user_cap_data_struct powers[2] = {{kKept, kKept}};
    ASSERT_EQ(::syscall(SYS_capset, &version, powers), 0);
    EXPECT_EQ(data_file_of(image), "/data");
    EXPECT_THROW(File::open(image, O_RDONLY), Error);
  });
}

TEST(Access, ToPathsIsTheSameWhetherOrNotTheRestIsSought) {
  const pugi::xml_document xml =
      parse_xml("<domain><metadata><a file='/kept'/></metadata><os><kernel>/k</kernel></os><odd/>" +
                disk("/d") + "</domain>");
  using testing::ElementsAre;
  EXPECT_THAT(path_accesses_of(nullptr, xml.first_child()), ElementsAre("read /k", "write /d"));
  EXPECT_THAT(accesses_of(nullptr, xml.first_child()),
              ElementsAre("read /k", "use domain/odd", "write /d"));
}

TEST(Access, RefusesWhatReachesTheHost) {
  const std::string nvram = "/var/lib/libvirt/qemu/nvram/";
  const std::pair<std::string, std::string> attacks[] = {
      {"<future/>", "use domain/future"},
      {devices("<disk type='volume'><source/></disk>"), "use devices/disk[volume]"},
      {devices("<disk type='file'><backingStore type='volume'><source/></backingStore></disk>"),
       "use disk/backingStore[volume]"},
      {"<seclabel type='none'/>", "use domain/seclabel[none]"},
      {"<seclabel type='dynamic'><baselabel>l</baselabel></seclabel>", "use seclabel/baselabel"},
      {"<metadata/><metadata><kernel/></metadata>", "use domain/metadata"},
      {"<os><kernel>/usr/share/qemu/<!-- -->../../../etc/shadow</kernel></os>", "read /usr/"},
      {"<os><initrd>swap.img</initrd></os>", "read swap.img"},
      {"<os><loader type='pflash'>/usr/share/OVMF/x</loader></os>", "write /usr/share/OVMF/x"},
      {"<os><nvram>" + nvram + "other</nvram></os>", "write " + nvram},
      {"<os><nvram>" + nvram + "../n_VARS.fd</nvram></os>", "guests.allow"},
      {"<cputune><vcpusched scheduler='fifo'/></cputune>", "use cputune/vcpusched"},
      {"<memoryBacking><locked/></memoryBacking>", "use memoryBacking/locked"},
      {"<resource><partition>/system</partition></resource>", "use resource/partition"},
      {"<os><shim>/etc/shadow</shim></os>", "read /etc/shadow"},
      {devices("<interface type='user'/>"), "use devices/interface[user]"},
      {devices("<interface type='vhostuser'><source path='/run/x'/></interface>"), "write /run/x"},
      {devices("<serial type='tcp'><source mode='bind'/><source/></serial>"), "serial[tcp]"},
      {devices("<tpm><backend type='emulator'><profile source='a/b'/></backend></tpm>"), "@source"},
      {devices("<serial type='pty'><log file='/var/log/libvirt/qemu/other.log'/></serial>"),
       "write /var/log"},
      {devices("<channel type='unix'><source path='/var/lib/libvirt/qemu/n.agent'/></channel>"),
       "write /var/lib"},
      {disk("/var/log/libvirt/qemu/n.log"), "write /var/log"},
      {devices("<disk type='file'><source><dataStore type='file'><source file='/etc/shadow'/>"
               "</dataStore></source></disk>"),
       "write /etc/shadow"},
      {"<os><nvram format='qcow2'>" + nvram + "n_VARS.fd</nvram></os>", "write " + nvram},
      {"<os><acpi><table>/etc/shadow</table></acpi></os>", "use acpi/table"},
      {"<sysinfo type='fwcfg'><entry file='/etc/shadow'/></sysinfo>", "/etc/shadow"},
      {"<sysinfo type='fwcfg'><entry><a>,</a>file=/x</entry></sysinfo>", "use a/text()"},
      {"<os><type machine='pc,firmware=/etc/shadow'/></os>", "use type/@machine"},
      {devices("<channel type='unix'><target name='../x'/></channel>"), "use target/@name"},
      {devices("<emulator>/usr/bin/qemu-system-x/../sh</emulator>"), "run /usr/bin/"},
      {devices("<rng><backend model='random'>/dev/mem</backend></rng>"), "read /dev/mem"},
      {devices("<serial type='tcp'/>"), "use devices/serial[tcp]"},
      {devices("<serial type='pty'><log file='/etc/passwd'/></serial>"), "write /etc/passwd"},
      {devices("<graphics type='vnc' socket='/run/x'/>"), "write /run/x"},
      {devices("<graphics type='spice'><gl enable='no' rendernode='etc'/></graphics>"),
       "use gl/@rendernode"},
      {devices("<video><model><acceleration rendernode='etc'/></model></video>"), "@rendernode"},
      {devices("<graphics type='vnc' keymap='etc/shadow'/>"), "use graphics/@keymap"},
      {devices("<video future='x'/>"), "use video/@future"},
      {"<os><nvram template='/dev/urandom'/></os>", "use nvram/@template"},
      {devices("<disk type='file'><source><seclabel relabel='yes'/></source></disk>"),
       "use source/seclabel"},
      {devices("<filesystem/>"), "use devices/filesystem"},
      {devices("<disk type='block'><source dev='sda'/></disk>"), "write sda"},
      {devices("<interface type='bridge'><target dev='tap0' managed='no'/></interface>"),
       "interface/target"},
      {disk("/usr/share/qemu/x"), "write /usr/share/qemu/x"},
      {disk("/usr/share/qemu/x", "<readonly xmlns='hidden'/>"), "use readonly/@xmlns"},
      {disk("", "<backingStore type='file'><source file='/etc/shadow'/></backingStore>"),
       "read /etc/shadow"},
  };
  for (const auto& [elements, named] : attacks) EXPECT_THAT(refusal(elements), HasSubstr(named));
}

// libvirt gives these files to QEMU's user, and never takes a read-only disk back.
TEST(Access, TheHostsFirmwareIsNeitherADiskNorAKernel) {
  const std::string file = "/usr/share/OVMF/OVMF_CODE.fd";
  for (const std::string& elements :
       {disk(file, "<readonly/>"), "<os><kernel>" + file + "</kernel></os>",
        disk("", "<backingStore><source file='" + file + "'/></backingStore>"),
        devices("<disk type='block'><source dev='/dev/urandom'/><readonly/></disk>")}) {
    EXPECT_THAT(refusal(elements), HasSubstr("guests.allow")) << elements;
    EXPECT_EQ(refusal(elements, {"/usr/share", "/dev/urandom"}), "");
  }
  EXPECT_EQ(refusal("<os><kernel>/var/lib/libvirt/boot/linux</kernel></os>" +
                    devices("<rng><backend model='random'>/dev/urandom</backend></rng>")),
            "");
}

TEST(Access, XmlCannotTakeMuchMemoryOrTime) {
  const auto repeated = [](const std::string& text, int times) {
    std::string all;
    while (times-- > 0) all += text;
    return all;
  };
  EXPECT_THAT(refusal(repeated("<title/>", 50'000)), HasSubstr("too large"));
  EXPECT_THAT(refusal("<cpu>" + repeated("<a>", 300) + repeated("</a>", 300) + "</cpu>"),
              HasSubstr("too large"));
  EXPECT_THROW(checked_cookie("<a>" + std::string(2 * kMiB, 'x') + "</a>"), Error);

  const std::string chain = "<backingStore>" + std::string(10'000, 'x') + "</backingStore>";
  const std::string offered = "<domain>" + devices(repeated("<disk/>", 1000)) + "</domain>";
  const std::string live = "<domain>" + devices("<disk>" + chain + "</disk>") + "</domain>";
  EXPECT_LT(with_chains(offered, live).size(), 2 * (offered.size() + live.size()));
}

TEST(Access, AnOfferMustSayWhereEachBackingChainEnds) {
  const auto libvirt = own(check(virConnectOpen("test:///default")), virConnectClose);
  const auto pool =
      own(check(virStoragePoolLookupByName(libvirt.get(), "default-pool")), virStoragePoolFree);
  constexpr char kVolume[] = "<volume><name>base</name><capacity>1</capacity></volume>";
  const auto volume = own(check(virStorageVolCreateXML(pool.get(), kVolume, 0)), virStorageVolFree);
  for (const std::string source : {"file='/base'", "pool='default-pool' volume='base'"}) {
    const auto offer = [&](const std::string& below) {
      const std::string layer = fmt::format(
          "<backingStore><format type='qcow2'/><source {}/>{}</backingStore>", source, below);
      pugi::xml_document xml;
      xml.load_string(("<domain>" + disk("/top", layer) + "</domain>").c_str());
      check_chains_end(libvirt.get(), xml.child("domain"));
    };
    EXPECT_NO_THROW(offer("<backingStore/>")) << source;
    EXPECT_THAT([&] { offer(""); }, testing::ThrowsMessage<Error>(HasSubstr("does not say")))
        << source;
  }
  check(virStorageVolDelete(volume.get(), 0));
}

TEST(Access, AnAllowedDirectoryAllowsNothingOutsideIt) {
  const Scratch scratch;
  const Allowed allowed{scratch / "in/", "/dev/guests", "devices/vsock", ""};
  std::filesystem::create_directory(scratch / "in");
  std::filesystem::create_symlink("/etc", scratch / "in/link");
  std::filesystem::create_symlink("/etc/no-such-file", scratch / "in/dangling");
  EXPECT_EQ(
      refusal(disk(scratch / "in/new") + disk("/dev/guests/a") + devices("<vsock/>"), allowed), "");
  for (const Path& path :
       {scratch / "in/../out", scratch / "inner", scratch / "in/link/passwd",
        scratch / "in/dangling", Path("/dev/guests/../sda"), Path("devices/vsock")}) {
    EXPECT_THAT(refusal(disk(path), allowed), HasSubstr("guests.allow")) << path;
  }
  const std::string emulator = "<emulator>" + (scratch / "in/qemu").string() + "</emulator>";
  EXPECT_THAT(refusal(devices(emulator), allowed), HasSubstr("run "));
}

// One thread is told that the scratch directory's file system is NFS.
TEST(Access, AllowsPlainFilesOnSharedStorage) {
  const Scratch scratch;
  replace_file(scratch / "disk", "");
  std::filesystem::create_symlink("/proc/version", scratch / "link");
  ::mkfifo((scratch / "special").c_str(), 0600);
  struct stat status{};
  ::stat((scratch / "disk").c_str(), &status);
  replace_file(scratch / "mounts", fmt::format("1 1 {}:{} / / rw - nfs4 server:/ rw\n",
                                               major(status.st_dev), minor(status.st_dev)));
  EXPECT_NE(refusal(disk(scratch / "disk")), "");
  std::jthread([&] {
    if (::unshare(CLONE_NEWNS) != 0 || ::mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
        ::mount((scratch / "mounts").c_str(), "/proc/self/mountinfo", "", MS_BIND, nullptr) != 0) {
      GTEST_SKIP() << "needs a mount namespace";
    }
    EXPECT_EQ(refusal(disk(scratch / "disk")), "");
    for (const char* name : {"link", "special", "missing"})
      EXPECT_NE(refusal(disk(scratch / name)), "") << name;

    // A host must have shown that it can reach the file itself.
    const std::string write = "write " + (scratch / "disk").string();
    const std::string read = "read " + (scratch / "disk").string();
    const auto by = [](Author author) { return Allowed(std::vector<std::string>(), author); };
    proto::LibvirtDomain domain;
    show_reach_of({write}, "honest", domain);
    EXPECT_THAT(domain.needs(), testing::IsEmpty());
    EXPECT_THAT(domain.seen(), testing::IsEmpty());
    domain.Clear();
    EXPECT_EQ(why_forbidden(write, by({"honest"})), "");
    for (const char* host : {"other", "", "../disk"})
      EXPECT_THAT(why_forbidden(read, by({host, {0, 1}})), HasSubstr("its own host")) << host;
    const Allowed reader = by({"other", {glance_at(scratch / "disk")}});
    EXPECT_EQ(why_forbidden(read, reader), "");
    EXPECT_NE(why_forbidden(write, reader), "");

    // No mark can be made through a link, and the dry run learns of that.
    std::filesystem::rename(scratch / ".gangway", scratch / "elsewhere");
    std::filesystem::create_symlink("elsewhere", scratch / ".gangway");
    show_reach_of({read, write}, "other", domain);
    EXPECT_FALSE(exists(scratch / "elsewhere/other"));
    EXPECT_THAT(domain.needs(), testing::ElementsAre("listed " + (scratch / "disk").string()));
    EXPECT_THAT(domain.seen(), testing::ElementsAre(glance_at(scratch / "disk")));
  }).join();
}

TEST(Access, LibvirtIsGivenOnlyWhatWasChecked) {
  EXPECT_EQ(checked_xml(nullptr,
                        "<!DOCTYPE domain [<!ENTITY e '<devices/>'>]>"
                        "<domain><uuid>u</uuid><title>&e;</title></domain><domain/>",
                        "u", {}),
            "<domain><uuid>u</uuid><title>&amp;e;</title></domain>");
  EXPECT_THROW(checked_xml(nullptr, "<domain><uuid>u<!-- -->2</uuid></domain>", "u", {}), Error);
  EXPECT_EQ(checked_cookie("<qemu-migration><name>n</name><domain/><nbd/></qemu-migration>"),
            std::string("<qemu-migration><name>n</name></qemu-migration>") + '\0');
}

}  // namespace
}  // namespace gangway::libvirt
