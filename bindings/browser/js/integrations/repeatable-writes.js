// Recognizes the statements that overwrite no value, and so may run again on a snapshot that the application has not seen.
//
// Invariant: SQL that is not recognized is not repeatable.

const TOKEN_PATTERN = /--.*|\/\*[^]*?(?:\*\/|$)|'(?:[^']|'')*'|"(?:[^"]|"")*"|`(?:[^`]|``)*`|\[[^\]]*\]|[\w$\u0080-\uffff]+|\|\||\S/g;
const OPERATORS = ["+", "-", "||"];
const ASSIGNMENT_END_WORDS = ["from", "where", "returning", "order", "limit", "on", ";"];

/** Returns the tokens, with ASCII letters in lowercase. A quoted name keeps its quotes, so that it differs from a keyword. */
const listTokens = (sql) => (sql.replace(/[A-Z]+/g, (letters) => letters.toLowerCase()).match(TOKEN_PATTERN) ?? []).filter((token) => !/^(--|\/\*)/.test(token));
const unquoteName = (token = "") => (/^["`[]/.test(token) ? token.slice(1, -1).replaceAll(token[0].repeat(2), token[0]) : token);

/** Returns the tokens of each assignment of the SET clause that starts at `start`. */
function listAssignments(tokens, start) {
  const assignments = [[]];
  let depth = 0;
  for (const token of tokens.slice(start)) {
    if (depth === 0 && ASSIGNMENT_END_WORDS.includes(token)) break;
    depth += Number(token === "(") - Number(token === ")");
    if (depth === 0 && token === ",") assignments.push([]);
    else assignments.at(-1).push(token);
  }
  return assignments;
}

/** Returns whether the assignment is `column = column OPERATOR operand`, with one value, name or parenthesis as the operand. */
function isRelativeAssignment([column, equalsSign, ...tokens], table) {
  if (tokens[0] === "(" && tokens.at(-1) === ")") tokens = tokens.slice(1, -1);
  if (unquoteName(tokens[0]) === table && tokens[1] === ".") tokens = tokens.slice(2);
  const [source, operator, ...operand] = tokens;
  const isSingleOperand = /^-?(\w( \. \w)?|[?:@] ?\w?|\(\))$/.test(collapseOperand(operand));
  return equalsSign === "=" && unquoteName(source) === unquoteName(column) && OPERATORS.includes(operator) && isSingleOperand;
}

/** Returns `tokens` with "x" for each name or literal, and without the content of parentheses. */
function collapseOperand(tokens) {
  const outerTokens = [];
  let depth = 0;
  for (const token of tokens) {
    depth -= Number(token === ")");
    if (depth < 0) return "";
    if (depth === 0) outerTokens.push(/^[\w'"`[\u0080-\uffff]/.test(token) ? "x" : token);
    depth += Number(token === "(");
  }
  return outerTokens.join(" ").replace(/^- /, "-").replace("( )", "()");
}

/**
 * Returns `undefined` if `sql` may overwrite or delete a value. Otherwise it returns `{ table }`, whose triggers and
 * constraints may still do that. A CREATE statement has no `table`.
 */
export function analyzeRepeatableWrite(sql) {
  const tokens = listTokens(sql);
  const [verb, clause, resolution] = tokens;
  if (tokens.slice(0, -1).includes(";") || (clause === "or" && resolution === "replace")) return undefined;
  if (verb === "create") return {};
  if (verb !== "insert" && verb !== "update") return undefined;
  let tableIndex = 1 + (clause === "or" ? 2 : 0) + Number(verb === "insert");
  if (tokens[tableIndex + 1] === ".") tableIndex += 2;
  // SQLite also accepts a string as the name.
  if (!tokens[tableIndex] || tokens[tableIndex].startsWith("'")) return undefined;
  const table = unquoteName(tokens[tableIndex]);
  // An upsert may have several SET clauses.
  const assignments = tokens.flatMap((token, index) => (token === "set" ? listAssignments(tokens, index + 1) : []));
  return assignments.every((assignment) => isRelativeAssignment(assignment, table)) ? { table } : undefined;
}
