#include "control/fleet/saved_domains.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "ledger/rules/domains.h"
#include "net/parse.h"
#include "page/compression.h"

namespace gangway::control {
namespace {

using nlohmann::json;

constexpr size_t kMaxXmlBytes = kMiB;

Task<std::optional<proto::SavedDomain>> read(ledger::Ledger& ledger, std::string key) {
  etcd::Outcome outcome = co_await ledger.lineage.transact({.expect = {{key, 0}}});
  if (outcome.found[key].value.empty()) co_return std::nullopt;
  proto::SavedDomain saved;
  if (!net::parse_from_peer(outcome.found[key].value, saved))
    throw Error(Error::kCorrupt, "the saved definition {} is unreadable", key);
  co_return saved;
}

// The keys that begin with the stem and the separator.
Task<Names> keys_after(etcd::Client& etcd, std::string stem, char separator) {
  const json range{{"key", absl::Base64Escape(stem + separator)},
                   {"range_end", absl::Base64Escape(stem + static_cast<char>(separator + 1))},
                   {"keys_only", true}};
  const json reply = co_await etcd.call("/v3/kv/range", range.dump());
  Names keys;
  for (const json& entry : reply.value("kvs", json::array())) {
    std::string key;
    if (absl::Base64Unescape(entry.value("key", ""), &key)) keys.insert(key);
  }
  co_return keys;
}

std::string unique_name_in(const std::string& key) {
  const std::string rest = key.substr(ledger::saved_domain_key("").size());
  return rest.substr(0, rest.find('/'));
}

// The keys of the saved domains that may have had this name.
Task<Names> namesakes(etcd::Client& etcd, std::string name) {
  proto::LibvirtDomain any;
  any.set_name(name);
  const std::string like = ledger::unique_name(any);
  const std::string stem = ledger::saved_domain_key(like.substr(0, like.rfind('-')));
  Names keys = co_await keys_after(etcd, stem, '-');
  std::erase_if(keys, [&](const auto& key) { return unique_name_in(key).size() != like.size(); });
  co_return keys;
}

std::string text_of(const proto::SavedDomain& saved, std::string_view element) {
  const std::string xml = xml_of(saved), tag = fmt::format("<{}>", element);
  const size_t at = xml.find(tag), begin = at + tag.size();
  return at == xml.npos ? "" : xml.substr(begin, xml.find('<', begin) - begin);
}

// The saved domain's unique name and its present one, if it has given up `name`.
std::optional<std::string> if_renamed(const ClusterView& cluster, const proto::SavedDomain& saved,
                                      const std::string& name) {
  proto::LibvirtDomain domain;
  domain.set_name(text_of(saved, "name"));
  domain.set_uuid(text_of(saved, "uuid"));
  if (domain.name() != name) return std::nullopt;  // it was asked for by its unique name
  for (const std::string& host : cluster.inventory.hosts_with(domain.uuid())) {
    const std::string& present = cluster.inventory.listing(host).domains.at(domain.uuid()).name;
    if (present != name) return fmt::format("{} (now {})", ledger::unique_name(domain), present);
  }
  return std::nullopt;
}

Error none_is_saved(const std::string& name, const Names& others) {
  return {Error::kNotFound,
          "no definition of a domain {} is saved; only a move saves one. `virsh dumpxml` prints "
          "it on its host{}{}",
          name, others.empty() ? "" : ". Other domains of that name are saved as ", listed(others)};
}

}  // namespace

std::string xml_of(const proto::SavedDomain& saved) {
  if (saved.xml_bytes() > kMaxXmlBytes)
    throw Error(Error::kCorrupt, "a domain's XML cannot have {} bytes", saved.xml_bytes());
  const Buffer xml = page::decompress(Buffer::copy_of(as_bytes(saved.xml())), saved.xml_bytes());
  return std::string(as_text(xml.span()));
}

Task<proto::SavedDomain> saved_definition_of(ledger::Ledger& ledger,
                                             proto::GuestDefinition domain) {
  // A move file that the store does not know gives only the guest's name.
  if (domain.libvirt().name().empty()) domain.mutable_libvirt()->set_name(domain.name());
  if (const auto saved = co_await read(ledger, ledger::saved_domain_key(domain.libvirt())))
    co_return *saved;
  const std::string plain = ledger::guest_name(domain.libvirt());
  const std::array names{ledger::unique_name(domain.libvirt()), domain.name(), plain};
  for (const std::string& name : names) {
    const auto saved = co_await read(ledger, ledger::saved_domain_key(name));
    if (saved && text_of(*saved, "uuid") == domain.libvirt().uuid()) co_return *saved;
  }
  Names others;
  for (const std::string& key : co_await namesakes(ledger.etcd, plain))
    others.insert(unique_name_in(key));
  throw none_is_saved(domain.name(), others);
}

// A domain's key sorts after those that earlier protocols gave it, so the latest wins.
Task<proto::SavedDomain> saved_definition_named(ClusterView& cluster, std::string name) {
  ledger::Ledger& ledger = cluster.ledger;
  const std::string own = ledger::saved_domain_key(name);
  std::optional<proto::SavedDomain> only = co_await read(ledger, own);
  Names keys = co_await keys_after(ledger.etcd, own, '/');
  keys.merge(co_await namesakes(ledger.etcd, name));
  std::map<std::string, std::string> found;  // unique names, by UUID
  for (const std::string& key : keys) {
    const auto saved = co_await read(ledger, key);
    // A long name has been cut.
    if (!saved || (unique_name_in(key) != name && text_of(*saved, "name") != name)) continue;
    found[text_of(*saved, "uuid")] = unique_name_in(key);
    only = saved;
  }
  if (found.size() > 1) {
    const auto names = std::views::values(found);
    throw Error(Error::kConflict, "several domains have been called {}; name one of {}", name,
                listed(Names(names.begin(), names.end())));
  }
  if (!only) throw none_is_saved(name, {});
  if (const auto renamed = if_renamed(cluster, *only, name)) throw none_is_saved(name, {*renamed});
  co_return *only;
}

}  // namespace gangway::control
