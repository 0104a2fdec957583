// Reads the files that libvirt keeps about its active domains. A call to libvirtd may wait for the
// domain's job, or for a QEMU that is being saved; these ask no libvirtd. Any thread may call.
// They throw Error if a file is there but cannot be read.
#pragma once

#include <map>
#include <pugixml.hpp>

#include "guest/process/process.h"
#include "proto/ledger.pb.h"

namespace gangway::libvirt {

inline constexpr char kStateDirectory[] = "/run/libvirt/qemu";
inline constexpr char kDefinitions[] = "/etc/libvirt/qemu";
inline constexpr char kMoveFiles[] = "/etc/libvirt/gangway/moves";  // DomainHost::moves_dir()

pugi::xml_document read_xml_or_absent(const Path& file);  // empty if there is none

// The <domstatus> of the domain of that name, which has its live <domain>. Empty if it has no QEMU.
pugi::xml_document read_status(const std::string& name);

// libvirt's word for a job that keeps others from the domain, such as "backup". Empty if none does.
std::string lasting_job_of(const std::string& name);
inline bool has_lasting_job(const std::string& name) { return !lasting_job_of(name).empty(); }
void await_end_of_job(const std::string& name, Duration limit);
bool is_paused_without_job(const std::string& name);

// Whether anybody is starting the domain, or migrating it to this host.
bool is_arriving(const std::string& name);
// Whether it has been prepared for a migration, and libvirt has not been told to finish that.
bool awaits_finish(const std::string& name);

// libvirt numbers each image that it gives to a QEMU, and never uses a number again. Returns the
// number of each disk's top image, by the disk's target, or nothing if that QEMU has no status.
std::optional<std::map<std::string, unsigned>> indexes_in(const std::string& name,
                                                          const guest::Process& qemu);

std::optional<pid_t> find_libvirtd();
bool is_libvirtd_down();  // false also for one whose process cannot be seen from here
std::optional<std::filesystem::file_time_type> start_of_libvirtd();  // the one that runs
guest::Process find_process(const proto::LibvirtDomain& domain);     // its QEMU; it throws Error
bool has_process(const proto::LibvirtDomain& domain);

}  // namespace gangway::libvirt
