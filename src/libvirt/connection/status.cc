#include "libvirt/connection/status.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>

#include <fstream>
#include <thread>

#include "base/absent.h"
#include "base/error.h"
#include "libvirt/connection/xml.h"

namespace gangway::libvirt {
namespace {

// libvirt escapes the name as for XML in this file's name, and in no other.
Path pid_file_of(const std::string& name) {
  const std::string escaped = absl::StrReplaceAll(
      name, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&apos;"}});
  return Path(kStateDirectory) / (escaped + ".pid");
}

// A move looks at these two tags dozens of times, and parsing the whole file costs far more than
// reading it. Returns a <domstatus> that has only the <job>, if any.
pugi::xml_document read_state_and_job(const std::string& name) {
  const auto text = read_or_absent(Path(kStateDirectory) / (name + ".xml"));
  if (!text) return {};  // it is not active
  const std::string_view own = std::string_view(*text).substr(0, text->find("<domain "));
  const auto attributes_of = [&](std::string_view tag) {
    const size_t begin = std::min(own.find(tag), own.size());
    return own.substr(begin, own.find_first_of("/>", begin) - begin);
  };
  const std::string_view job = attributes_of("<job ");
  pugi::xml_document status;
  status.load_string(
      fmt::format("{}>{}{}</domstatus>", attributes_of("<domstatus "), job, job.empty() ? "" : "/>")
          .c_str());
  return status;
}

std::optional<pid_t> locker_of(const Path& path) {
  const File file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (!file || ::fcntl(file.descriptor(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK)
    return std::nullopt;
  return lock.l_pid;
}

}  // namespace

pugi::xml_document read_xml_or_absent(const Path& file) {
  pugi::xml_document xml;
  if (const auto text = read_or_absent(file)) xml.load_buffer(text->data(), text->size());
  return sealed(std::move(xml));
}

pugi::xml_document read_status(const std::string& name) {
  return read_xml_or_absent(Path(kStateDirectory) / (name + ".xml"));
}

std::string lasting_job_of(const std::string& name) {
  const std::string job =
      read_state_and_job(name).first_child().child("job").attribute("async").value();
  return job == "none" ? "" : job;
}

void await_end_of_job(const std::string& name, Duration limit) {
  for (const Time end = now() + limit; has_lasting_job(name) && now() < end;)
    std::this_thread::sleep_for(2ms);
}

bool is_paused_without_job(const std::string& name) {
  return !!read_state_and_job(name).select_node(
      "domstatus[@state='paused'][not(job[@async!='none'])]");
}

bool is_arriving(const std::string& name) {
  const std::string job = lasting_job_of(name);
  return job == "migration in" || job == "start";
}

// libvirt writes the next phase into this file before it resumes the domain.
bool awaits_finish(const std::string& name) {
  return !!read_state_and_job(name).select_node(
      "domstatus[@state='paused']/job[@async='migration in'][not(@phase) or @phase='none' or "
      "@phase='prepare']");
}

std::optional<std::map<std::string, unsigned>> indexes_in(const std::string& name,
                                                          const guest::Process& qemu) {
  const pugi::xml_document status = read_status(name);
  if (!qemu.is_alive() || !status.first_child()) return std::nullopt;
  std::map<std::string, unsigned> indexes;
  for (const pugi::xpath_node& disk : status.select_nodes("domstatus/domain/devices/disk")) {
    indexes[disk.node().child("target").attribute("dev").value()] =
        disk.node().child("source").attribute("index").as_uint();
  }
  return indexes;
}

// libvirtd holds a lock on its pid files, whose content may be left from one that has died. A
// domain that is called "driver" takes the first file for its QEMU, and removes it when it stops.
static std::optional<std::pair<pid_t, Path>> libvirtd_and_its_file() {
  for (const Path& path : {Path(kStateDirectory) / "driver.pid", Path("/run/virtqemud.pid"),
                           Path("/run/libvirtd.pid")}) {
    const std::optional<pid_t> pid = locker_of(path);
    if (!pid) continue;
    std::string program;
    std::ifstream(fmt::format("/proc/{}/comm", *pid)) >> program;
    if (program == "libvirtd" || program == "virtqemud") return std::pair(*pid, path);
  }
  return std::nullopt;
}

bool is_libvirtd_down() {
  return !locker_of(Path(kStateDirectory) / "driver.pid") && !find_libvirtd();
}

std::optional<pid_t> find_libvirtd() {
  const auto found = libvirtd_and_its_file();
  return found ? std::optional(found->first) : std::nullopt;
}

std::optional<std::filesystem::file_time_type> start_of_libvirtd() {
  const auto found = libvirtd_and_its_file();
  if (!found) return std::nullopt;
  std::error_code gone;
  const auto written = std::filesystem::last_write_time(found->second, gone);
  return gone ? std::nullopt : std::optional(written);
}

guest::Process find_process(const proto::LibvirtDomain& domain) {
  const pid_t pid = std::atoi(read_or_absent(pid_file_of(domain.name())).value_or("").c_str());
  const std::optional<guest::Process> process = guest::Process::open(pid);
  // Another host chose the name and the UUID, and a neighbour's disk may be named by that UUID.
  const std::string option = fmt::format("{0}-uuid{0}{1}{0}", '\0', domain.uuid());
  try {
    if (process && absl::StrContains(read_file(fmt::format("/proc/{}/cmdline", pid)), option))
      return *process;
  } catch (const Error&) {
    if (process->is_alive()) throw;
  }
  throw Error(Error::kNotFound, "process {} is not the QEMU of the domain {}", pid, domain.name());
}

bool has_process(const proto::LibvirtDomain& domain) {
  try {
    return find_process(domain).is_alive();
  } catch (const Error& error) {
    if (error.kind() != Error::kNotFound) throw;
    return false;
  }
}

}  // namespace gangway::libvirt
