#include <fcntl.h>
#include <unistd.h>

#include "base/names.h"
#include "cli/command.h"
#include "cli/text.h"
#include "cli/vm_file.h"
#include "cli/vm_text.h"

namespace gangway::cli {
namespace {

constexpr size_t kGuestsInOneRequest = 2000;
constexpr Client::Waits kStarting{.reply = 75s};  // the coordinator waits a minute for guests
constexpr int kMaxRounds = 10;                    // of such a minute
constexpr Client::Waits kSettlingAll{.reply = 10min};

struct Options {
  std::string file;
  std::string name;
  std::string host;
  std::vector<std::string> names, disks;
  std::optional<std::string> older_than;
  std::optional<std::string> tenant, group;
  std::optional<bool> isolated;
  bool all = false;
  bool ignore_silent_hosts = false;
  bool accept_state = false;
  bool accept_old_disks = false;
  bool resume = false;
  bool discard = false;
  std::map<std::string, std::string> filters;  // as in api::ListVms
};

// Repeats a request until none of its guests is still starting or being deleted.
api::VmList wait_for_guests(Client& client, const std::string& route,
                            const google::protobuf::Message& request) {
  const auto is_pending = [](const api::Vm& vm) {
    return vm.state() == "booting" || vm.state() == "deleting";
  };
  for (int round = 1;; ++round) {
    auto list = client.call<api::VmList>(route, request, kStarting);
    const auto late = std::ranges::find_if(list.vms(), is_pending);
    if (late == list.vms().end()) return list;
    const std::string last_error =
        fmt::format("{} is still {} on {}", late->name(), late->state(), late->host());
    if (round == kMaxRounds) throw Error(Error::kFailed, "{}; see `gangway status`", last_error);
    client.on_delay(last_error);
  }
}

void show_started(Invocation& invocation, const api::VmList& list, std::string words = "") {
  size_t running = 0;
  for (const api::Vm& vm : list.vms()) {
    if (vm.state() == "running") {
      ++running;
      continue;
    }
    words += fmt::format("{} is {} on {}: {}\n", vm.name(), vm.state(), vm.host(), note_on(vm));
    if (vm.state() == "failed") {
      words += fmt::format("  Once that is repaired, run `gangway vm reboot {}`.\n", vm.name());
    }
    invocation.status = kError;
  }
  invocation.show(to_json(list)["vms"], words + counted(running, "guest") + " running.");
}

api::VmNames names_in(const Options& options) {
  api::VmNames request;
  request.mutable_names()->Add(options.names.begin(), options.names.end());
  return request;
}

void create(Invocation& invocation, const Options& options) {
  const std::vector<api::NewVm> vms = read_definitions(options.file);
  api::VmList created;
  for (size_t first = 0; first < vms.size(); first += kGuestsInOneRequest) {
    api::CreateVms request;
    request.mutable_vms()->Add(vms.begin() + first,
                               vms.begin() + std::min(first + kGuestsInOneRequest, vms.size()));
    created.MergeFrom(wait_for_guests(invocation.client(), "POST /v1/vms", request));
  }
  std::map<std::string, std::string> named_hosts;
  for (const api::NewVm& vm : vms) named_hosts[vm.definition().name()] = vm.host();
  std::string elsewhere;
  for (const api::Vm& vm : created.vms()) {
    const std::string& named = named_hosts[vm.name()];
    if (named.empty() || named == vm.host()) continue;
    elsewhere += fmt::format("{} is on {}, not on {}.\n", vm.name(), vm.host(), named);
  }
  show_started(invocation, created, elsewhere);
}

void show(Invocation& invocation, const Options& options) {
  check_name("a guest", options.name);
  const auto details = invocation.client().call<api::VmDetails>("GET /v1/vms/" + options.name);
  invocation.show(to_json(details), describe_vm(details));
}

void list(Invocation& invocation, const Options& options) {
  std::string query;
  for (const auto& [filter, value] : options.filters) {
    if (value.empty()) continue;
    check_name("a rack, host, state, tenant or group", value);
    query += fmt::format("{}{}={}", query.empty() ? '?' : '&', filter, value);
  }
  const auto list = invocation.client().call<api::AllVms>("GET /v1/vms" + query);
  if (invocation.json) {
    print_result(print_list(list, "vms", 2));
  } else {
    invocation.show({}, describe_vms(list));
  }
  if (list.silent_hosts().empty()) return;
  fmt::print(stderr, "Silent hosts, whose guests may be missing here or out of date: {}.\n",
             joined(list.silent_hosts()));
}

void definition(Invocation& invocation, const Options& options) {
  check_name("a guest", options.name);
  const auto saved =
      invocation.client().call<api::VmDefinition>("GET /v1/vms/" + options.name + "/definition");
  fmt::print(stderr, "Saved {}. The domain may have been changed since.\n",
             saved.saved_unix_ms() != 0 ? local_time(saved.saved_unix_ms())
                                        : "by an earlier release, at an unknown time");
  invocation.show(to_json(saved), saved.xml(), Invocation::Words::kExact);
}

void settle_all(Invocation& invocation, const Options& options) {
  api::SettleAllVms request;
  request.set_ignore_silent_hosts(options.ignore_silent_hosts);
  const auto all =
      invocation.client().call<api::SettledVms>("POST /v1/vms/settle", request, kSettlingAll);
  std::string text = fmt::format("Settled {}.", counted(all.hosts().size(), "domain"));
  for (const auto& [name, why] :
       std::map<std::string, std::string>(all.refused().begin(), all.refused().end()))
    text += fmt::format("\n{}: {}", name, why);
  invocation.show(to_json(all), text);
  if (!all.refused().empty())
    throw Error(Error::kConflict, "{} could not be settled",
                counted(all.refused().size(), "domain"));
}

void settle(Invocation& invocation, const Options& options) {
  if (options.all) return settle_all(invocation, options);
  if (options.name.empty() || options.host.empty())
    throw Error(Error::kInvalid, "give a NAME and --on HOST, or --all");
  check_name("a guest", options.name);
  api::SettleVm request;
  request.set_host(options.host);
  request.set_accept_state(options.accept_state);
  request.set_accept_old_disks(options.accept_old_disks);
  request.set_ignore_silent_hosts(options.ignore_silent_hosts);
  for (const std::string& disk : options.disks) {
    const size_t sign = disk.find('=');
    if (sign == std::string::npos ||
        !request.mutable_disks()->insert({disk.substr(0, sign), disk.substr(sign + 1)}).second) {
      throw Error(Error::kInvalid, "give --disk once for each disk, as in vda=/images/web.qcow2");
    }
  }
  const char* also = options.resume ? "-and-resume" : options.discard ? "-and-discard" : "";
  const auto settled = invocation.client().call<api::SettledVm>(
      "POST /v1/vms/" + options.name + "/settle" + also, request, kStarting);
  if (settled.uuid().empty()) {
    return invocation.show(
        to_json(settled),
        fmt::format("No host has {}. Its move has ended on {}.", options.name, options.host));
  }
  invocation.show(
      to_json(settled),
      settled.active()
          ? fmt::format("{} runs on {}.", options.name, options.host)
          : fmt::format("{} is shut off on {}. Start it there with `virsh start {}`. "
                        "If Nova manages it, use Nova instead: see the manual's nova.md.",
                        options.name, options.host, settled.uuid()));
}

// A mistyped name must stop a command before that has changed any of the other guests.
void check_guests_exist(Invocation& invocation, const Options& options) {
  const auto known = invocation.client().call<api::AllVms>("GET /v1/vms");
  for (const std::string& name : options.names) {
    if (std::ranges::count(known.vms(), name, &api::Vm::name) > 0) continue;
    throw Error(Error::kNotFound, "there is no guest {}; `gangway vm list` lists them", name);
  }
}

void remove_guests(Invocation& invocation, const Options& options) {
  check_guests_exist(invocation,
                     options);  // the API lets it pass, so that a request can be repeated
  wait_for_guests(invocation.client(), "POST /v1/vms/delete", names_in(options));
  invocation.show({{"deleted", options.names}},
                  fmt::format("Deleted {}.", counted(options.names.size(), "guest")));
}

void forget(Invocation& invocation, const Options& options) {
  check_guests_exist(invocation, options);
  api::ForgetVms request;
  request.mutable_names()->Add(options.names.begin(), options.names.end());
  request.set_request_id(random_id());
  invocation.client().call<api::Empty>("POST /v1/vms/forget", request);
  invocation.show({{"forgotten", options.names}},
                  fmt::format("Forgot {}.", counted(options.names.size(), "domain")));
}

void reboot(Invocation& invocation, const Options& options) {
  show_started(invocation, invocation.client().call<api::VmList>("POST /v1/vms/reboot",
                                                                 names_in(options), kStarting));
}

void label(Invocation& invocation, const Options& options) {
  if (!options.tenant && !options.isolated && !options.group) {
    throw Error(Error::kInvalid, "say what to change: --tenant, --isolated, --shared or --group");
  }
  api::LabelVm request;
  if (options.tenant) request.set_tenant(*options.tenant);
  if (options.isolated) request.set_isolated(*options.isolated);
  if (options.group) request.set_group(*options.group);
  if (options.names.size() > 1) check_guests_exist(invocation, options);
  api::VmList labelled;
  for (const std::string& name : options.names) {
    request.set_name(name);
    labelled.MergeFrom(
        invocation.client().call<api::VmList>("POST /v1/vms/label", request, kStarting));
  }
  invocation.show(to_json(labelled)["vms"],
                  fmt::format("Labelled {}.", counted(options.names.size(), "domain")));
}

void export_image(Invocation& invocation, const Options& options) {
  check_name("a guest", options.name);
  namespace fs = std::filesystem;
  if (fs::exists(options.file) && !fs::is_regular_file(options.file)) {
    throw Error(Error::kInvalid, "{} is not a regular file", options.file);
  }
  // Under another name until it is whole, so that a part cannot pass for the image.
  const Path draft = options.file + ".part";
  try {
    const File file = File::open(draft, O_WRONLY | O_CREAT | O_TRUNC);
    const uint64_t bytes =
        invocation.client().download("GET /v1/vms/" + options.name + "/image", file);
    file.sync();
    fs::rename(draft, options.file);
    sync_directory(fs::absolute(options.file).parent_path());
    invocation.show({{"file", options.file}, {"bytes", bytes}},
                    fmt::format("Wrote {} to {}.", format_bytes(bytes), options.file));
  } catch (const Error&) {
    unlink(draft.c_str());
    throw;
  }
}

void prune(Invocation& invocation, const Options& options) {
  if (options.names.empty() && !options.older_than && !options.all) {
    throw Error(Error::kInvalid, "say which images: guests' names, --older-than TIME, or --all");
  }
  api::PruneImages request;
  request.mutable_guests()->Add(options.names.begin(), options.names.end());
  request.set_all(options.all);
  request.set_request_id(random_id());
  if (options.older_than) {
    request.set_older_than_seconds(to_seconds(parse_duration(*options.older_than)));
  }
  const auto pruned =
      invocation.client().call<api::Pruned>("POST /v1/images/prune", request, kStarting);
  std::string text = fmt::format("Pruned {}.", counted(pruned.images(), "image"));
  if (pruned.has_of_unknown_age()) {
    text += fmt::format(" Kept {} of unknown age, from an earlier release: prune those by name.",
                        counted(pruned.of_unknown_age(), "image"));
  }
  invocation.show(to_json(pruned), text);
}

}  // namespace

void add_vm_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = command_adder(invocation, options);
  CLI::App& vm = add_family(app, "vm", "List, move and label guests");
  CLI::App* command = add(vm, "create", "Start the guests that a file defines", create);
  command->add_option("FILE", options->file, "TOML, with a [[vm]] table for each")->required();
  command->footer(
      "It returns once they all run. A guest that exists with the same definition is left as it\n"
      "is, so the command is safe to repeat.");
  command = add(vm, "list", "List the guests", list);
  add_value(command, "--on,--rack,--host", "PLACE", options->filters["on"],
            "Only those in this rack, or on this host");
  add_value(command, "--state", "STATE", options->filters["state"], "Such as running or paused");
  add_value(command, "--tenant", "NAME", options->filters["tenant"], "Only this tenant's");
  add_value(command, "--group", "NAME", options->filters["group"], "Only this group's");
  add(vm, "show", "Show one guest, and its latest moves", show)
      ->add_option("NAME", options->name, "The guest")
      ->required();
  add(vm, "delete", "Stop emulated guests, and delete them and their images", remove_guests)
      ->add_option("NAME", options->names, "The guests")
      ->required();
  command = add(vm, "reboot", "Start failed or stopped emulated guests again", reboot);
  command->add_option("NAME", options->names, "The guests")->required();
  command->footer(
      "A failed guest is booted from its definition. A stopped one no longer waits for silent\n"
      "hosts: first make sure that none of them runs it.\n"
      "An image that only silent hosts have is given up, and the guest is booted.");
  command = add(vm, "forget", "Stop listing domains that are to stay down", forget);
  command->add_option("NAME", options->names, "The guests")->required();
  command->footer(
      "A domain that goes down with its host, or in a move, is listed as stopped until it runs\n"
      "again or is undefined. This ends that, and the alert. It changes nothing in libvirt.");
  command = add(vm, "label", "Set libvirt domains' tenant, isolation or group", label);
  command->add_option("NAME", options->names, "The guests")->required();
  add_value(command, "--tenant", "NAME", options->tenant, "Their tenant");
  // Isolation keeps other tenants from learning what a guest holds by the pages that they share
  // with it. It is off because pages that tenants have in common then cross once more for that
  // tenant; neither gain nor cost was measured. Turn it on for a tenant that must not share with
  // the others. See journal/names.md and journal/second-review.md.
  //
  // Not add_flag(), which would set `isolated` to false when neither flag is given.
  command
      ->add_flag_function(
          "--isolated,!--shared", [options](int64_t count) { options->isolated = count > 0; },
          "Whether their pages are deduplicated only within their tenant")
      ->multi_option_policy(CLI::MultiOptionPolicy::Throw);
  add_value(command, "--group", "NAME", options->group, "Their group; \"\" for none");
  command->footer("The labels are written into each domain's metadata, and go wherever it goes.");
  command = add(vm, "definition", "Print the XML that a domain's last move saved", definition);
  command->add_option("NAME", options->name, "The guest")->required();
  command->footer(
      "The date of the copy goes to standard error. To start the domain of a dead host, check "
      "that\n"
      "the XML names its current disks, and give it to `virsh define` on another host. Remove the\n"
      "domain from the dead host before libvirt starts there again, or it can run twice.\n"
      "See docs/dead-host.md.");
  command = add(vm, "settle",
                "Choose the host for a domain whose move was interrupted by a failure", settle);
  auto* name = command->add_option("NAME", options->name, "The guest");
  auto* keeper = add_value(command, "--on", "HOST", options->host, "The host that keeps it");
  auto* disks = add_value(command, "--disk", "TARGET=FILE", options->disks,
                          "For each writable disk: the file that the guest wrote last")
                    ->allow_extra_args(false);
  auto* state =
      command->add_flag("--accept-state", options->accept_state,
                        "Accept that its TPM state and UEFI variables on HOST may be old or blank");
  auto* old_disks =
      command->add_flag("--accept-old-disks", options->accept_old_disks,
                        "Accept that its local disks on HOST may lack its latest writes");
  auto* resume =
      command
          ->add_flag("--resume", options->resume,
                     "Resume its paused copy on HOST; you know that it has run nowhere since")
          ->excludes(disks, state, old_disks);
  auto* discard =
      command
          ->add_flag("--discard", options->discard,
                     "End a copy that a move has paused, even if it may be the only one")
          ->excludes(resume);
  command->add_flag("--ignore-silent-hosts", options->ignore_silent_hosts,
                    "Go on although hosts are unreachable; you know that none of them runs it");
  command
      ->add_flag(
          "--all", options->all,
          "Settle each domain that an upgrade or `store accept` has blocked, where it is now")
      ->excludes(name, keeper, disks, state, old_disks, resume, discard);
  command->footer(
      "Use it when `gangway vm list` says so. Afterwards the domain runs on HOST, or `virsh "
      "start`\n"
      "works there. The other end of the move ends and undefines its copy.\n"
      "If the guest has run elsewhere since its pause, --resume corrupts its disks.\n"
      "For a domain that has been deleted since, name the host that waits, and add --discard.\n"
      "Without --disk, it prints the command with the disks that the move recorded.\n"
      "raw:FILE or qcow2:FILE gives a file's format.");
  command = add(vm, "export-image", "Save an emulated guest's memory as of its last move, raw",
                export_image);
  command->add_option("NAME", options->name, "The guest")->required();
  command->add_option("FILE", options->file, "The file to write")->required();

  CLI::App& image = add_family(app, "image", "Manage the images that moves leave in the vaults");
  command = add(image, "prune", "Delete images, and free their space", prune);
  auto* names = command->add_option("NAME", options->names, "Only the images of these guests");
  auto* age = add_value(command, "--older-than", "TIME", options->older_than,
                        "Only images that are at least this old");
  command->add_flag("--all", options->all, "Every image")->excludes(names, age);
  command->footer("A guest without an image is rebooted, not restored, if its host loses power.");

  // Only the lab has emulated guests, so its manual names these commands, and the help does not.
  image.group("");
  for (const char* name : {"create", "delete", "reboot", "export-image"})
    vm.get_subcommand(name)->group("");
}

}  // namespace gangway::cli
