/*
** Keeps the optimizer from composing an expression that is deeper than the parser permits.
**
** Expr.nHeight is not updated by a substitution, so the depths are measured.
*/

static int lazypageMeasureExpr(const Expr *expression);

static int lazypageMeasureList(const ExprList *list) {
  int index, depth = 0;
  for (index = 0; list && index < list->nExpr; index++) {
    int item_depth = lazypageMeasureExpr(list->a[index].pExpr);
    if (item_depth > depth) depth = item_depth;
  }
  return depth;
}

static int lazypageGetMax(int left, int right) { return left > right ? left : right; }

/* Measures `select`. With `is_whole`, also its earlier compound terms and its FROM subqueries. */
static int lazypageMeasureSelect(const Select *select, int is_whole) {
  int index, depth = 0;
  for (; select; select = is_whole ? select->pPrior : 0) {
    depth = lazypageGetMax(depth, lazypageMeasureList(select->pEList));
    depth = lazypageGetMax(depth, lazypageMeasureList(select->pGroupBy));
    depth = lazypageGetMax(depth, lazypageMeasureList(select->pOrderBy));
    depth = lazypageGetMax(depth, lazypageMeasureExpr(select->pWhere));
    depth = lazypageGetMax(depth, lazypageMeasureExpr(select->pHaving));
    for (index = 0; select->pSrc && index < select->pSrc->nSrc; index++) {
      const SrcItem *item = &select->pSrc->a[index];
      if (item->fg.isTabFunc) {
        depth = lazypageGetMax(depth, lazypageMeasureList(item->u1.pFuncArg));
      }
      if (item->fg.isSubquery && is_whole) {
        depth = lazypageGetMax(depth, lazypageMeasureSelect(item->u4.pSubq->pSelect, 1));
      }
    }
  }
  return depth + 1;
}

static int lazypageMeasureExpr(const Expr *expression) {
  int depth;
  if (expression == 0) return 0;
  if (ExprHasProperty(expression, EP_TokenOnly | EP_Leaf)) return 1;
  depth = ExprUseXSelect(expression) ? lazypageMeasureSelect(expression->x.pSelect, 1)
                                     : lazypageMeasureList(expression->x.pList);
  /* The columns of a vector share their left operand, which the first one also has on its right. */
  if (expression->op != TK_SELECT_COLUMN) {
    depth = lazypageGetMax(depth, lazypageMeasureExpr(expression->pLeft));
  }
  depth = lazypageGetMax(depth, lazypageMeasureExpr(expression->pRight));
  if (ExprHasProperty(expression, EP_WinFunc)) {
    const Window *window = expression->y.pWin;
    depth = lazypageGetMax(depth, lazypageMeasureExpr(window->pFilter));
    depth = lazypageGetMax(depth, lazypageMeasureList(window->pPartition));
    depth = lazypageGetMax(depth, lazypageMeasureList(window->pOrderBy));
  }
  return depth + 1;
}

/* Returns whether the result columns of `subquery` may replace leaves at up to `outer_depth`. */
static int lazypageMaySubstitute(Parse *parse, int outer_depth, const Select *subquery) {
  int limit = parse->db->aLimit[SQLITE_LIMIT_EXPR_DEPTH];
  for (; subquery; subquery = subquery->pPrior) {
    if (outer_depth + lazypageMeasureList(subquery->pEList) > limit) return 0;
  }
  return 1;
}

static int lazypageMayFlatten(Parse *parse, Select *outer, Select *subquery) {
  return lazypageMaySubstitute(parse, lazypageMeasureSelect(outer, 0), subquery);
}

static int lazypageMayPushDown(Parse *parse, Expr *term, Select *subquery) {
  return lazypageMaySubstitute(parse, lazypageMeasureExpr(term), subquery);
}
