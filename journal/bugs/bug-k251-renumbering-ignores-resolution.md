# K251: with a taken rowid, every resolution but `theirs` acts as `mine`

Status: fixed

## Found by
A model tester of applications.

## Symptom
`["theirs"]` committed the rejected row, and supplied values were dropped.

## Cause
`lazypage_resolve` renumbered for anything but the word `theirs`.

## Fix
Only a resolution that keeps mine for every row renumbers. The others take the ordinary path, and are verified there.

## Cost
Values and a taken rowid need two resolutions.

## Tests
`extension_renumbering_ignores_resolution`.
