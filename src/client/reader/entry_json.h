// A ledger entry as `headwater ledger --json` prints it and the lab records it.
#pragma once

#include <fmt/compile.h>
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <string>

#include "headwater/reader.h"

namespace headwater {

// With a fraction or an exponent, so that every reader takes it as a float.
inline std::string JsonFloat(double value) {
  if (!std::isfinite(value)) return "null";
  std::string text = fmt::format(FMT_COMPILE("{}"), value);
  return text.find_first_of(".e") == std::string::npos ? text + ".0" : text;
}

inline std::string JsonText(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

inline std::string HealthJson(std::optional<double> loss, double size) {
  return fmt::format(FMT_COMPILE(R"("loss":{},"size":{})"), JsonFloat(loss.value_or(NAN)),
                     JsonFloat(size));
}

inline std::string OutliersJson(const std::vector<Outlier>& outliers) {
  std::string json;
  for (const Outlier& one : outliers) {
    json += fmt::format(R"({}{{"site":{},{}}})", json.empty() ? "" : ",", JsonText(one.site),
                        HealthJson(one.loss, one.size));
  }
  return json;
}

inline std::string EvaluationsJson(const std::vector<Evaluation>& evaluations) {
  std::string json;
  for (const Evaluation& one : evaluations) {
    std::vector<std::string> figures;
    for (const auto& [name, value] : one.figures)
      figures.push_back(JsonText(name) + ":" + JsonFloat(value));
    json +=
        fmt::format(R"({}{{"version":{},"reporter":{},"figures":{{{}}}}})", json.empty() ? "" : ",",
                    one.version, JsonText(one.reporter), fmt::join(figures, ","));
  }
  return json;
}

// One line. A long ledger has millions of judgements, so this builds no tree.
inline std::string EntryJson(const LedgerEntry& entry) {
  fmt::memory_buffer json;
  const fmt::appender out(json);
  fmt::format_to(
      out,
      R"({{"index":{},"digest":"{}","parent":"{}","version":{},"time_s":{},"step_bytes":{},)"
      R"("outer_rate":{},"outer_momentum":{},"outer_carry":{},"closing":{},"outage":{},{},)"
      R"("judgements":[)",
      entry.index, entry.digest.Hex(), entry.parent.Hex(),
      entry.version ? fmt::to_string(*entry.version) : "null",
      entry.time_s == 0 ? "null" : fmt::to_string(entry.time_s), entry.step_bytes,
      JsonFloat(entry.outer_rate), JsonFloat(entry.outer_momentum), JsonFloat(entry.outer_carry),
      entry.closing, JsonFloat(entry.outage), HealthJson(entry.loss, entry.size));
  for (const Judgement& one : entry.judgements) {
    fmt::format_to(
        out,
        FMT_COMPILE(R"({}{{"delta":"{}","verdict":"{}","base":{},"tokens":{},"share":{},)"
                    R"("trained_from":{},"discount":{},"cap":{},"limit":{},{},"outliers":[{}]}})"),
        &one == entry.judgements.data() ? "" : ",", one.delta.Text(), VerdictName(one.verdict),
        one.base, one.tokens, JsonFloat(one.share), one.trained_from,
        JsonFloat(one.cutback.discount), JsonFloat(one.cutback.cap), JsonFloat(one.cutback.limit),
        HealthJson(one.loss, one.size), OutliersJson(one.outliers));
  }
  fmt::format_to(out, R"(],"grants":[)");
  for (const IncarnationGrant& one : entry.grants) {
    fmt::format_to(out, R"({}{{"region":{},"incarnation":{}}})",
                   &one == entry.grants.data() ? "" : ",", one.region, one.incarnation);
  }
  fmt::format_to(out, R"(],"evaluations":[{}],"restores":{}}})", EvaluationsJson(entry.evaluations),
                 entry.restores ? fmt::to_string(*entry.restores) : "null");
  return fmt::to_string(json);
}

}  // namespace headwater
