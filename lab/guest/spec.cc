#include "spec.h"

#include <fstream>
#include <nlohmann/json.hpp>
#include <numeric>

#include "content.h"
#include "system.h"

namespace lab {
namespace {

using Json = nlohmann::json;

double number(const Json& table, const std::string& key, double otherwise, double least,
              double most) {
  const double value = table.value(key, otherwise);
  if (!(value >= least && value <= most)) throw std::runtime_error(key + " is out of range");
  return value;
}

double share(const Json& table, const std::string& key, double otherwise = 0) {
  return number(table, key, otherwise, 0, 1);
}

double ratio(const Json& table) { return number(table, "compress", 2, 1, Texture::kMaxRatio); }

double rate(const Json& table) { return number(table, "dirty", 0, 0, 1e12); }

uint32_t pages(const Json& table, const std::string& key) {
  return static_cast<uint32_t>(number(table, key, 0, kPageSize, 0x1p43) / kPageSize);
}

void parse_content(const Json& json, Spec& spec) {
  const Json& vms = json.at("vms");
  spec.pages = pages(vms, "memory");
  spec.compress = ratio(vms);
  spec.zero = share(vms, "zero");
  double taken = spec.zero;
  const Json shares = vms.value("pools", Json::object());
  for (const auto& item : shares.items()) {
    const Json& pool = json.at("pools").at(item.key());
    const double part = share(shares, item.key());
    if (part == 0) continue;
    spec.pools.push_back(
        {item.key(), pages(pool, "size"), number(pool, "skew", 1, 0, 100), ratio(pool), part});
    taken += part;
  }
  if (taken > 1 + 1e-6) throw std::runtime_error("zero and pools add up to more than 1");

  spec.image = vms.value("image", "");
  for (size_t at = 0; (at = spec.image.find("{n}")) != std::string::npos;) {
    spec.image.replace(at, 3, std::to_string(json.at("number").get<uint64_t>()));
  }
}

void parse_writes(const Json& vms, Spec& spec) {
  spec.dirty = rate(vms);
  spec.busy = number(vms, "busy", 0, 0, 1024);
  spec.hot = share(vms, "hot", spec.hot);
  if (vms.contains("writes")) {
    constexpr std::array<const char*, kWriteKinds> kNames = {
        "patch", "fresh", "pool", "echo", "zero", "revert", "untracked", "direct"};
    for (size_t i = 0; i < kWriteKinds; ++i) spec.writes[i] = share(vms["writes"], kNames[i]);
    if (std::abs(std::reduce(spec.writes.begin(), spec.writes.end()) - 1) > 0.01) {
      throw std::runtime_error("the shares of writes do not add up to 1");
    }
  }
  if (vms.contains("burst")) {
    const Json& burst = vms["burst"];
    spec.burst.every = number(burst, "every", 0, 1e-6, 1e9);
    spec.burst.lasts = number(burst, "for", 0, 0, spec.burst.every);
    spec.burst.dirty = rate(burst);
  }
}

}  // namespace

Spec parse_spec(const Json& json) {
  const Json& vms = json.at("vms");
  Spec spec;
  spec.seed = json.at("seed");
  spec.name = json.at("name");
  spec.table = vms.at("name");
  if (vms.value("isolated", false)) spec.isolated_tenant = "tenant " + vms.value("tenant", "");
  parse_content(json, spec);
  parse_writes(vms, spec);
  spec.halts = json.value("halts", false);
  spec.witness = json.value("witness", false);
  spec.log = json.value("log", "");
  spec.side_log = json.value("side_log", "");
  spec.counter = json.value("counter", "");
  return spec;
}

Spec read_spec(const std::string& path) {
  std::ifstream file(path);
  if (!file) fail("opening " + path);
  try {
    return parse_spec(Json::parse(file));
  } catch (const std::exception& error) {
    throw std::runtime_error(path + ": " + error.what());
  }
}

}  // namespace lab
