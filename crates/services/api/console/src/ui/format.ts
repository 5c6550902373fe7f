export const formatCount = (count: number | null): string => count?.toLocaleString("en-US") ?? "unknown";

/** Rounds down, so that only a forecast without a late trial reads 100%. */
export const formatProbability = (probability: number): string => `${Math.floor(100 * probability)}%`;

export function formatDuration(durationMs: number | null): string {
  if (durationMs === null || !Number.isFinite(durationMs)) return "unknown";
  const seconds = Math.floor(durationMs / 1000);
  const [minutes, hours] = [Math.floor(seconds / 60), Math.floor(seconds / 3600)];
  if (seconds < 60) return `${seconds} s`;
  if (minutes < 60) return `${minutes} min ${seconds % 60} s`;
  return hours < 48 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} d ${hours % 24} h`;
}

export const formatPreciseDuration = (durationMs: number): string =>
  durationMs < 60_000 ? `${durationMs / 1000} s` : formatDuration(durationMs);

/** Formats as RFC 3339. */
export function formatUtc(unixMs: number, hasMilliseconds = false): string {
  if (unixMs >= Date.UTC(10_000, 0)) return "after the year 9999";
  const text = new Date(unixMs).toISOString();
  return hasMilliseconds ? text : `${text.slice(0, 19)}Z`;
}

/** Escapes backslashes and the characters that are invisible or reorder text. */
export const escapeText = (text: string): string =>
  text.replace(/[\p{Other}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}\u2800\\]/gu, (character) =>
    character === "\\" ? "\\\\" : `\\u{${character.codePointAt(0)?.toString(16)}}`,
  );
