// Commands that say where guests may go: racks' caps, groups, and hosts that are off.
#include <absl/strings/numbers.h>

#include "base/names.h"
#include "cli/drain_run.h"
#include "cli/text.h"

namespace gangway::cli {
namespace {

struct Options {
  std::string name;
  std::string cap;
  bool stays_off = false;
  bool has_left = false;
  std::optional<bool> separate_hosts, separate_racks, shut_down;
  std::optional<std::string> max_moving;
  std::optional<std::string> max_pause;
  std::optional<std::string> max_slowdown;
  std::optional<std::string> priority;
};

void set_rack_cap(Invocation& invocation, const Options& options) {
  check_name("a rack", options.name);
  api::SetRackCap request;
  request.set_rack(options.name);
  if (options.cap != "none") request.set_cap_bits_per_second(parse_bit_rate(options.cap));
  invocation.client().call<api::Empty>("PUT /v1/racks/" + options.name + "/cap", request);
  invocation.show(to_json(request), fmt::format("{}'s own cap: {}.", options.name, options.cap));
}

// The confirmation is stored by now, so a failure here must not fail the command.
std::string warning_about_release(Invocation& invocation, const std::string& name) try {
  const auto status = invocation.client().call<api::Status>("GET /v1/status");
  const auto host = std::ranges::find(status.hosts(), name, &api::HostStatus::name);
  if (host == status.hosts().end() || !host->version_mismatch()) return "";
  return fmt::format(
      "\n{} has not been upgraded. So that list may lack its domains, and at its next boot it may "
      "autostart one that another host runs. See docs/dead-host.md before you boot it.",
      name);
} catch (const Error&) {
  return "";
}

void confirm_off(Invocation& invocation, const Options& options) {
  check_name("a host", options.name);
  api::ConfirmOff request;
  request.set_stays_off(options.stays_off);
  invocation.client().call<api::Empty>("POST /v1/hosts/" + options.name + "/off", request,
                                       {.reply = 75s});
  invocation.show({{"host", options.name}},
                  fmt::format("{0} counts as off. `gangway events` says what became of its guests, "
                              "and `gangway vm list --state stopped` lists those that are down.{1}",
                              options.name, warning_about_release(invocation, options.name)));
}

void forget_host(Invocation& invocation, const Options& options) {
  check_name("a host", options.name);
  // The API lets an unknown name pass, so that the request can be repeated. Here it is a typo.
  const auto status = invocation.client().call<api::Status>("GET /v1/status");
  if (std::ranges::count(status.hosts(), options.name, &api::HostStatus::name) == 0)
    throw Error(Error::kNotFound, "there is no host {}", options.name);
  api::ForgetHost request;
  request.set_has_left(options.has_left);
  invocation.client().call<api::Empty>("POST /v1/hosts/" + options.name + "/forget", request,
                                       {.reply = 75s});
  invocation.show({{"host", options.name}}, options.name + " is forgotten.");
}

// "ada: new PDU; bob (with r07)"
std::string describe_holds(const auto& place) {
  std::vector<std::string> holds;
  for (const api::CordonHold& hold : place.holds()) {
    std::string& text =
        holds.emplace_back(hold.holder().empty() ? "an administrator" : hold.holder());
    if (hold.place() != place.name()) text += fmt::format(" (with {})", hold.place());
    if (!hold.reason().empty()) text += ": " + hold.reason();
  }
  return joined(holds, "; ");
}

const char* heading_of_holds(const auto& places) {
  return std::ranges::any_of(places, [](auto& each) { return !each.holds().empty(); })
             ? "CORDONED BY"
             : "";
}

void list_racks(Invocation& invocation, const Options&) {
  const auto status = invocation.client().call<api::Status>("GET /v1/status?confirmed=true");
  Columns columns({"RACK", "STATE", "LEADER", "HOSTS", "GUESTS", "OWN CAP", "OUT", "IN",
                   heading_of_holds(status.racks())});
  for (const api::RackStatus& rack : status.racks()) {
    const uint64_t cap = rack.own_cap_bits_per_second();
    columns.add({rack.name(),
                 fmt::format("{}{}", rack.reachable() ? "live" : "silent",
                             rack.cordoned() ? ",cordoned" : ""),
                 rack.leader(), fmt::format("{}/{}", rack.live_hosts(), rack.hosts()),
                 std::to_string(rack.guests()), cap > 0 ? format_bit_rate(cap) : "none",
                 format_bit_rate(rack.uplink().out_bits_per_second()),
                 format_bit_rate(rack.uplink().in_bits_per_second()), describe_holds(rack)});
  }
  invocation.show(to_json(status)["racks"], columns.text());
}

void list_hosts(Invocation& invocation, const Options&) {
  const auto status = invocation.client().call<api::Status>("GET /v1/status?confirmed=true");
  Columns columns({"HOST", "RACK", "STATE", "GUESTS", "MEMORY", "USED", "DISK FREE", "ADDRESS",
                   "VERSION", heading_of_holds(status.hosts())});
  for (const api::HostStatus& host : status.hosts()) {
    columns.add(
        {host.name(), host.rack(),
         fmt::format("{}{}{}", host.live() ? "live" : "silent", host.cordoned() ? ",cordoned" : "",
                     host.slow().empty() ? "" : ",slow-" + host.slow()),
         (host.guests_unknown() ? "?" : std::to_string(host.guests())) +
             (host.guests_down() > 0 ? fmt::format(" (+{} down)", host.guests_down()) : ""),
         format_bytes(host.memory_bytes()), percent(host.used_bytes(), host.memory_bytes()),
         host.disk_failed() ? "FAILED"
         : host.live()      ? format_bytes(host.disk_free_bytes())
                            : "-",
         host.address(),
         (host.version().empty() ? "earlier" : host.version()) +
             (host.version_mismatch() ? " (MISMATCH)" : ""),
         describe_holds(host)});
  }
  invocation.show(to_json(status)["hosts"], columns.text());
}

std::string describe(const api::GroupList& list) {
  Columns columns({"GROUP", "SEPARATE HOSTS", "MAX MOVING", "MAX PAUSE", "SEPARATE RACKS",
                   "IF STUCK", "MAX SLOWDOWN", "PRIORITY"});
  for (const proto::GroupRecord& group : list.groups()) {
    columns.add(
        {group.name(), group.separate_hosts() ? "yes" : "no",
         group.max_moving() > 0 ? std::to_string(group.max_moving()) : "any",
         group.has_max_pause_us() ? format_duration(group.max_pause_us() * 1us) : "the drain's",
         group.separate_racks() ? "yes" : "no", group.shut_down() ? "shut down" : "stay",
         group.has_max_slowdown() ? exact_percent(group.max_slowdown()) : "the drain's",
         std::to_string(group.priority())});
  }
  return columns.text();
}

void list_groups(Invocation& invocation, const Options&) {
  const auto list = invocation.client().call<api::GroupList>("GET /v1/groups");
  invocation.show(to_json(list)["groups"], describe(list));
}

// The API takes 0 for no limit. A command must say "none", since 0 reads as the strictest limit.
uint64_t limit_from(const std::string& text, const std::function<uint64_t()>& parse) {
  if (text == "none") return 0;
  if (const uint64_t limit = parse()) return limit;
  throw Error(Error::kInvalid, "{} will not do as a limit: it must be above 0, or none", text);
}

void set_group(Invocation& invocation, const Options& options) {
  check_name("a group", options.name);
  api::UpdateGroup request;
  if (options.separate_hosts) request.set_separate_hosts(*options.separate_hosts);
  if (options.separate_racks) request.set_separate_racks(*options.separate_racks);
  if (options.shut_down) request.set_shut_down(*options.shut_down);
  if (const auto& text = options.max_moving) {
    request.set_max_moving(limit_from(*text, [&] {
      uint32_t count = 0;
      return absl::SimpleAtoi(*text, &count) ? count : 0;
    }));
  }
  if (const auto& text = options.max_pause) {
    request.set_max_pause_us(
        limit_from(*text, [&] { return to_microseconds(parse_duration(*text)); }));
  }
  if (options.max_slowdown == "none") {
    request.set_inherit_max_slowdown(true);
  } else if (options.max_slowdown) {
    request.set_max_slowdown(parse_slowdown(*options.max_slowdown));
  }
  if (const auto& text = options.priority) {
    int32_t priority = 0;
    if (!absl::SimpleAtoi(*text, &priority))
      throw Error(
          Error::kInvalid,
          "\"{}\" is not a priority: give a whole number of up to nine digits, such as 10 or -1",
          *text);
    request.set_priority(priority);
  }
  if (request.ByteSizeLong() == 0) {
    throw Error(Error::kInvalid, "name a rule to change; `gangway group set --help` lists them");
  }
  api::GroupList list;
  *list.add_groups() =
      invocation.client().call<proto::GroupRecord>("PATCH /v1/groups/" + options.name, request);
  invocation.show(to_json(list.groups(0)), describe(list));
}

void delete_group(Invocation& invocation, const Options& options) {
  check_name("a group", options.name);
  invocation.client().call<api::Empty>("DELETE /v1/groups/" + options.name);
  invocation.show({{"name", options.name}}, options.name + " has no rules now.");
}

}  // namespace

void add_place_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = command_adder(invocation, options);
  CLI::App& rack =
      add_family(app, "rack", "List racks, and give them bandwidth limits of their own");
  add(rack, "list", "List the racks", list_racks);
  CLI::App* command = add(rack, "set-cap", "Limit all migration on a rack's uplink", set_rack_cap);
  command->add_option("RACK", options->name, "The rack")->required();
  command->add_option("RATE", options->cap, "Such as 10Gbps, or none")->required();
  command->footer("The cap in effect is the least of the rack's own and those of its drains.");

  CLI::App& host = add_family(app, "host", "List hosts, confirm that one is off, or forget one");
  add(host, "list", "List the hosts", list_hosts);
  command = add(host, "confirm-off", "Confirm that an unreachable host has no power", confirm_off);
  command->add_option("HOST", options->name, "The host")->required();
  command->add_flag("--stays-off", options->stays_off,
                    "Nobody will switch it on, so a drain may call its rack safe to switch off");
  command->footer(
      "Check its power first. If it has only lost its network, its guests still run, and starting\n"
      "them elsewhere corrupts their disks.\n\n"
      "Gangway restarts none of its domains. `gangway vm list --state stopped` lists them, each\n"
      "with its next step. See docs/dead-host.md.\n\n"
      "A fencing script runs this after it has cut the power, and before it switches it on.\n"
      "It asks no question, is safe to repeat, and exits with 1 if the host still answers.");
  command = add(host, "forget", "Forget a host that has left for good", forget_host);
  command->add_option("HOST", options->name, "The host")->required();
  command->add_flag("--has-left", options->has_left,
                    "It still has power, and you have made sure that it runs no domain");
  command->footer(
      "Its domains are left as they are. Its daemon must be stopped, or its certificate revoked:\n"
      "otherwise it registers again.");

  CLI::App& group = add_family(app, "group", "Set rules for groups of guests");
  add(group, "list", "List the groups' rules", list_groups);
  command = add(group, "set", "Change some of a group's rules", set_group);
  command->add_option("GROUP", options->name, "The group, as the guests' definitions name it")
      ->required();
  // Separate hosts keep one host's failure from taking a whole group; neither gain nor cost was
  // measured. It is off because a guest is refused if no host is left for it. Turn it on for guests
  // that stand in for each other. See journal/coordinators.md.
  command->add_flag_function(
      "--separate-hosts,!--no-separate-hosts",
      [options](int64_t count) { options->separate_hosts = count > 0; },
      "Anti-affinity: keep the group's guests on different hosts");
  // The same holds for separate racks, against one rack's failure. See journal/headroom.md.
  command->add_flag_function(
      "--separate-racks,!--no-separate-racks",
      [options](int64_t count) { options->separate_racks = count > 0; },
      "Anti-affinity: keep the group's guests in different racks");
  // This lets a rack be emptied although it has domains that cannot move. It is off because those
  // then stay down. Turn it on for guests that can be spared for a window. See journal/roll.md.
  command->add_flag_function(
      "--shut-down,!--no-shut-down", [options](int64_t count) { options->shut_down = count > 0; },
      "Let a drain shut down the group's domains that cannot move");
  add_value(command, "--max-moving", "COUNT", options->max_moving,
            "Disruption budget: how many of its guests may move at once, or none for no limit");
  add_value(command, "--max-pause", "TIME", options->max_pause,
            "The longest downtime of its guests, instead of the drain's limit, or none");
  add_value(command, "--max-slowdown", "PERCENT", options->max_slowdown,
            "The most that its guests may be throttled, instead of the drain's limit, or none");
  add_value(command, "--priority", "N", options->priority,
            "Guests with a higher priority leave first (default: 0)");
  command->footer("Rules that are not named stay as they are.");
  add(group, "delete", "Remove a group's rules", delete_group)
      ->add_option("GROUP", options->name, "The group")
      ->required();
}

}  // namespace gangway::cli
