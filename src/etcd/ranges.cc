#include "etcd/ranges.h"

#include <absl/strings/escaping.h>

#include "etcd/checksum.h"

namespace gangway::etcd {
namespace {

constexpr std::string_view kAfterTilde = "fw==";

std::string bytes_in(const Json& object, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes)) {
    throw Error(Error::kUnknown, "the store sent a {} that is not base64", field);
  }
  return bytes;
}

}  // namespace

std::string encode(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

const Json& part_of(const Json& object, const char* field) {
  static const Json kAbsent;
  const auto found = object.find(field);
  return found == object.end() ? kAbsent : *found;
}

Entry entry_from(const Json& pair) {
  return checked_entry(bytes_in(pair, "key"), bytes_in(pair, "value"),
                       static_cast<Revision>(number_in(pair, "mod_revision")));
}

Task<> read_range(std::function<Task<Page>(std::string request)> ask, Json request,
                  std::function<void(Entry)> visit) {
  for (bool more = true; more;) {
    Page page = co_await ask(request.dump());
    more = page.more;
    if (more) request["key"] = encode(page.entries.back().key + '\0');
    for (Entry& entry : page.entries) visit(std::move(entry));
  }
}

Json range_of(std::string_view first, std::string_view end, int limit, Revision revision) {
  return {
      {"key", first}, {"range_end", end}, {"limit", limit}, {"revision", std::to_string(revision)}};
}

Task<> check_old_records(std::span<Entry> entries, Revision revision,
                         std::function<Task<Json>(std::string request)> ask) {
  std::map<std::string, Entry*> old;  // by checksum_key()
  for (Entry& entry : entries) {
    if (entry.checksum == Entry::kMissing) old[checksum_key(entry.key)] = &entry;
  }
  if (old.empty()) co_return;
  const Json range = range_of(encode(old.begin()->first), encode(old.rbegin()->first + '\0'),
                              /*limit=*/0, revision);
  const Json reply = co_await ask(range.dump());
  for (const Json& pair : part_of(reply, "kvs")) {
    const Entry apart = entry_from(pair);
    if (const auto found = old.find(apart.key); found != old.end())
      check_against(apart, *found->second);
  }
}

Task<Page> read_page(Gateway& member, std::string request, Revision revision, Time deadline,
                     Gateway::Pace pace) {
  const auto ask = [&](std::string range) {
    return member.call(kRangePath, std::move(range), deadline, pace);
  };
  const Json reply = co_await ask(std::move(request));
  Page page;
  for (const Json& pair : part_of(reply, "kvs")) page.entries.push_back(entry_from(pair));
  page.more = reply.value("more", false) && !page.entries.empty();
  co_await check_old_records(page.entries, revision, ask);
  co_return page;
}

Task<Page> read_page_and_strays(Gateway& member, std::string request, Revision revision,
                                Time deadline, Gateway::Pace pace) {
  Page page = co_await read_page(member, std::move(request), revision, deadline, pace);
  const Page strays = co_await read_page(
      member, range_of(kAfterTilde, kFirstKey, 1, revision).dump(), revision, deadline, pace);
  if (!strays.entries.empty() && strays.entries[0].damaged)
    page.entries.insert(page.entries.begin(), strays.entries[0]);
  co_return page;
}

}  // namespace gangway::etcd
