#include <boost/asio/signal_set.hpp>

#include "cli/command.h"
#include "cli/text.h"

namespace gangway::cli {
namespace {

constexpr Client::Waits kLongWait{.reply = 15min};
constexpr int kMaxNamesShown = 12;

struct Options {
  std::vector<std::string> places;
  std::optional<std::string> max_pause;
  // A trial shows by a real move what no examination can, that two hosts' QEMUs move a domain; the
  // gain was not measured. It is off because it starts a domain, where the doctor otherwise only
  // looks. Use it after an installation or an upgrade. See journal/doctor.md.
  bool trial = false;
  bool allow = false;
};

std::string some_of(const google::protobuf::RepeatedPtrField<std::string>& names) {
  const int shown = std::min(names.size(), kMaxNamesShown);
  const std::string rest =
      shown < names.size() ? fmt::format(" and {} more (see --json)", names.size() - shown) : "";
  return fmt::format("{}{}", fmt::join(names.begin(), names.begin() + shown, ", "), rest);
}

std::string describe(const proto::Platform& platform) {
  if (platform.libvirt().empty()) return fmt::format("Linux {}, no libvirt", platform.kernel());
  return fmt::format("Linux {}, libvirt {}, QEMU {}, {}", platform.kernel(), platform.libvirt(),
                     platform.qemu(), platform.kvm() ? "KVM" : "no KVM");
}

std::string describe(const api::Checkup& checkup) {
  std::map<std::string, int> platforms;
  for (const api::ExaminedHost& host : checkup.hosts()) ++platforms[describe(host.platform())];
  std::string text;
  for (const auto& [platform, hosts] : platforms)
    text += fmt::format("{}: {}\n", counted(hosts, "host"), platform);

  int problems = 0;
  for (const proto::Finding& finding : checkup.findings()) {
    const bool is_problem = finding.severity() == proto::Finding::PROBLEM;
    problems += is_problem;
    Columns details;
    if (!finding.hosts().empty()) details.add({"hosts", some_of(finding.hosts())});
    if (!finding.guests().empty()) details.add({"guests", some_of(finding.guests())});
    details.add({"to fix", finding.remedy()});
    text += fmt::format("\n{} ({}): {}\n{}", is_problem ? "PROBLEM" : "Warning", finding.topic(),
                        finding.text(), details.text("  "));
  }
  const std::string warnings = counted(checkup.findings_size() - problems, "warning");
  if (!checkup.ready())
    return fmt::format("{}\nNOT ready: {} and {}.", text, counted(problems, "problem"), warnings);
  if (checkup.places().empty())
    return fmt::format("{}\nReady, with {}. There is no guest to drain yet.", text, warnings);
  return fmt::format("{}\nReady, with {}. A drain of {}{} would work.", text, warnings,
                     checkup.places_size() > 1 ? "any one of " : "", some_of(checkup.places()));
}

std::string describe(const proto::Verification& end) {
  return end.read_all() ? fmt::format("all memory, because {}", end.reason())
                        : counted(end.pages_read(), "page");
}

void add_move(Columns& columns, const proto::MoveRecord& move) {
  const std::string route = fmt::format("{} to {}", move.source(), move.destination());
  if (move.outcome() != proto::MoveRecord::COMMITTED)
    return columns.add({"Aborted", route + ": " + move.reason()});
  const proto::PauseStats& pause = move.stats().pause();
  const bool read_all = pause.source().read_all() || pause.destination().read_all();
  columns.add({"Moved", fmt::format("{}, with a pause of {} ms ({})", route,
                                    (move.stats().pause_us() + 999) / 1000,
                                    read_all ? "a full read" : "the short pause")});
  columns.add({"", "in it, the source read " + describe(pause.source())});
  columns.add({"", "and the destination read " + describe(pause.destination())});
}

std::string describe(const api::Trial& trial) {
  Columns columns;
  for (const api::ExaminedHost& host : trial.hosts())
    columns.add({host.name(), describe(host.platform())});
  if (trial.memory_bytes() > 0) {
    columns.add(
        {"Domain", fmt::format("{}, of {}, {}", trial.domain(), format_bytes(trial.memory_bytes()),
                               trial.kvm() ? "under KVM" : "under emulation, NOT under KVM")});
  }
  for (const proto::MoveRecord& move : trial.moves()) add_move(columns, move);
  if (trial.passed()) {
    columns.add({"Compared", "every byte of memory and device state, by SHA-256, in each move"});
    columns.add({"", "the source's paused copy, all of it, with what had been sent"});
    columns.add({"", "the domain's own data, by the domain itself, after each move"});
    columns.add(
        {"Not tested", "disks, networks, other devices, large or busy guests, other hosts"});
  }
  return fmt::format(
      "{}\n{} {}", columns.text(),
      trial.passed() ? "The trial passed." : fmt::format("The trial FAILED: {}.", trial.failure()),
      trial.removed() ? "The domain is gone."
                      : "The domain may still run. It is removed when its host answers, and ends "
                        "by itself after 11 minutes.");
}

void run_trial(Invocation& invocation, const Options& options) {
  asio::signal_set interrupt(loop(), SIGINT);
  interrupt.async_wait([](const boost::system::error_code& cancelled, int signal) {
    if (cancelled) return;
    fmt::print(stderr,
               "\nDetached. The trial goes on, and then removes its domain.\n"
               "`gangway events` will show its result.\n");
    std::_Exit(128 + signal);
  });
  api::TrialRequest request;
  request.mutable_hosts()->Add(options.places.begin(), options.places.end());
  const auto trial = invocation.client().call<api::Trial>("POST /v1/trials", request, kLongWait);
  invocation.show(to_json(trial), describe(trial));
  if (!trial.passed()) invocation.status = kGuestsLeftBehind;
}

// As TOML, for the table [guests].
void show_entries(Invocation& invocation, const api::Checkup& checkup) {
  std::string text =
      "# Any host of the cluster can use what you allow. Leave out what you do not trust them "
      "with.\n";
  const auto quoted = [](const std::string& words) { return Json(words).dump(-1, ' ', true); };
  for (const proto::Finding& finding : checkup.findings()) {
    if (finding.severity() != proto::Finding::PROBLEM || finding.hosts().empty()) continue;
    if (finding.topic() != "host" && finding.topic() != "libvirt") continue;
    text += fmt::format("# The domains of {} may be missing: see `gangway doctor`.\n",
                        some_of(finding.hosts()));
    invocation.status = kGuestsLeftBehind;
  }
  text += "allow = [\n";
  for (const proto::AllowEntry& needed : checkup.allow())
    text += fmt::format("  {},  # {}\n", quoted(needed.entry()), some_of(needed.domains()));
  invocation.show(to_json(checkup), text + "]\n", Invocation::Words::kExact);
}

void doctor(Invocation& invocation, const Options& options) {
  if (options.trial) return run_trial(invocation, options);
  api::CheckupRequest request;
  request.mutable_places()->Add(options.places.begin(), options.places.end());
  if (options.max_pause)
    request.set_max_pause_us(to_microseconds(parse_duration(*options.max_pause)));
  const auto checkup =
      invocation.client().call<api::Checkup>("POST /v1/checkups", request, kLongWait);
  if (options.allow) return show_entries(invocation, checkup);
  invocation.show(to_json(checkup), describe(checkup));
  if (!checkup.ready()) invocation.status = kGuestsLeftBehind;
}

}  // namespace

void add_doctor_command(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = command_adder(invocation, options);
  CLI::App* command = add(app, "doctor", "Check every host for what a drain needs", doctor);
  command->add_option("PLACE", options->places,
                      "The racks or hosts to make dry runs for (default: each rack that has "
                      "guests); with --trial, its two hosts");
  auto* trial = command->add_flag(
      "--trial", options->trial,
      "Move a small test domain between two hosts and back, and compare every byte");
  auto* pause = add_value(command, "--max-pause", "TIME", options->max_pause,
                          "The longest downtime to assume in the dry runs (default: 300ms)")
                    ->excludes(trial);
  command
      ->add_flag("--allow", options->allow,
                 "Print only the entries of guests.allow that all active domains need")
      ->excludes(trial, pause);
  command->footer(
      "Exit status: 0 a drain would work, or the trial passed; 1 error; 2 bad input;\n"
      "3 there is a problem, or the trial failed.\n\n"
      "Examples:\n"
      "  gangway doctor\n"
      "  gangway doctor --trial r07-h01 r12-h05");
}

}  // namespace gangway::cli
